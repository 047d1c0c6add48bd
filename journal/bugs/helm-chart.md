# The Helm chart: HSM keys, evictions and upgrades

**Found by.** Independent tests. L7, L8 and the devices were found by reading the documentation of Kubernetes and systemd.

| How it showed | Cause | Fix |
|---|---|---|
| With `key_uri` in `extraConfig`, the validator exited | The chart always wrote `validator_key_file` and `tls_identity_file`, and TOML forbids a repeated key | A setting of `extraConfig` replaces the chart's, and `key_uri` replaces those two. `extraVolumes` mounts the library. Read-only genesis shares stay unwrapped, with a warning, instead of failing the start |
| L7: drains could stop more than f validators | No disruption budget | `maxUnavailable: 0`, and a preference for separate nodes |
| L8: after `helm upgrade`, a restarted container of the old image read the new settings | Kubernetes updates a mounted ConfigMap | Its name holds a hash of its content, and Helm keeps the earlier one |
| A PCIe or USB HSM is invisible under systemd | `PrivateDevices=yes` | The units' comments give the override. A unit cannot know the device, and all others keep the restriction |

**Cost.** A node drain waits for the operator. Earlier ConfigMaps stay until they are deleted.

**Test.** `check_upgrade` in `checks/image/image_and_chart.py`, against a real API server. No kubelet or eviction has run.
