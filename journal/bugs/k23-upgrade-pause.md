# K23: receipts paused for 15 s in an upgrade (not reproduced)

**Found by** a model in [a trial of the operator's guide](../user-trials.md#upgrading-and-changing-a-network-of-release-010).

**Probable cause.** The machine: a validator without any connection and the timers of four clients stalled in the same interval.

**Attempt.** Six validators of release 0.1.0 were upgraded one at a time on three shared cores, under `submit` of both releases, beside a probe
of the volume's fsync. In that one run, all 38,554 instructions got receipts, none over 3 s after its predecessor. The longest fsync took 0.05 s.

**Fix and test.** None, since no defect is known.
