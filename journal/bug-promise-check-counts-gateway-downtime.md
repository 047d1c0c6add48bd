# The promise check counted a gateway's own downtime as latency

**Found by** `checks/promises/run --check-latency --seed 4091801 random`.

**How it showed.** `member_latency`: 98 of member 0's 2,862 instructions took over 3 s.

**Cause.** The check was wrong. All 98 were sent in the second in which the scenario crashed that member's gateways for 5.1 s. The slowest receipt arrived after 5.4 s,
so about 0.3 s after the restart.

**Failed attempt.** Subtracting the gateway's downtime is not enough. With seed 4091803, gateways restart during an outage of all validators, which then counted as
latency of a second with a quorum.

**Fix.** The record has each crash. An open instruction is late if it had waited over 3 s by then. Its resend is a submission of the restart's second, with the same
3 s. The limits, the scenarios and the seeds are unchanged.

**Test.** That command, with both seeds.

**Cost.** None.
