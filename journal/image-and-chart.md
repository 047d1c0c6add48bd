# The image and the chart

**Problem.** A bank's platform team deploys images and charts, and asks for a list of libraries. The build machine has no container engine: `crun` refuses its hybrid cgroups.

| Decision | Reason |
|---|---|
| `mmdebstrap`, `jlink` and `umoci` write the OCI layout | They need no engine. The Containerfile shares `install-files`, but could not be built here |
| The chart is validated by a real API server and `etcd` | It rejects unknown fields and privilege escalation, which rendering alone does not |
| The check runs the stored StatefulSet's container under bubblewrap | It covers the image's user, its Java modules and the mounts. It is no kubelet |
| One replica, and `OnDelete` updates | A second replica would fork, and a restart must wait for `/maintenancez` |

The check needs root, `mmdebstrap`, `umoci`, `bubblewrap`, `helm`, `kubectl`, `kube-apiserver` and `etcd`, and is run by hand.
