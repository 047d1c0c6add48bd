# The promise check counted a gateway's own downtime as latency

**Found by** `checks/promises/run --check-latency --seed 4091801 random`.

**How it showed.** `member_latency`: 98 of member 0's 2,862 instructions took over 3 s.

**Cause.** The check was wrong. All 98 were sent in the second in which the scenario crashed that member's gateways for 5.1 s. The slowest receipt arrived after 5.4 s,
so about 0.3 s after the restart.

**Failed attempts.** Subtracting the gateway's downtime is not enough. With seed 4091803, gateways restart during an outage of all validators, which then counted as
latency of a second with a quorum. Timing each resend anew was weaker than the promise: an independent reviewer (a model) hid 5.8 s with one restart.

**Fix.** The record has each crash. An instruction has one latency, its gateway's total running time, which counts for the second of the send or resend after which it
became late or final. The limits, the scenarios and the seeds are unchanged.

**Test.** That command, with both seeds.

**Cost.** None.
