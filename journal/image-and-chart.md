# The image and the chart

**Problem.** A bank's platform team deploys images and charts, and asks for a list of libraries. The build machine has no container engine: `crun` refuses its hybrid cgroups.

| Decision | Reason |
|---|---|
| `mmdebstrap`, `jlink` and `umoci` write the OCI layout | They need no engine. The Containerfile shares `install-files`, but could not be built here |
| The chart is validated by a real API server and `etcd` | It rejects unknown fields and privilege escalation, which rendering alone does not |
| The check runs the stored StatefulSet's container under bubblewrap | It covers the image's user, its Java modules and the mounts. It is no kubelet |
| One replica, and `OnDelete` updates | A second replica would fork, and a restart must wait for `/maintenancez` |

The check needs root, `mmdebstrap`, `umoci`, `bubblewrap`, `helm`, `kubectl`, `kube-apiserver` and `etcd`, and is run by hand.

## In CI

This replaces the last sentence: `.ci/run` installs those tools, and runs the check on the archive that `scripts/test-release` has built. Three possible races
were removed first, all found by reading: the API server started before `etcd`, it was used before `/readyz`, and the namespace's policy reaches admission
through a cache. `etcd` no longer syncs. On two cores that a build and other clusters shared, three runs of three passed, in 175 to 213 s.
Like the other installations, it needs Debian's mirror.
