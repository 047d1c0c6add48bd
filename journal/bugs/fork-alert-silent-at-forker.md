# `NausetForkDetected` did not fire at the forker's own member

**Found by.** An independent tester (a model) of the operator's tools, with a real Prometheus.

**How it showed.** The muted validator raised only alerts that point to the network.

**Cause.** The rule used `nauset_peer_muted`, which has no series for the own index.

**Fix.** It also uses `nauset_muted`.

**Test.** A case in `deploy/prometheus/alerts_test.yml`, which fails without the fix.

**Cost.** None.
