# The promise check counted a gateway's own downtime as latency

**Found by** `checks/promises/run --check-latency --seed 4091801 random`.

**How it showed.** `member_latency`: 98 of member 0's 2,862 instructions took over 3 s.

**Cause.** The check was wrong. All 98 were sent in the second in which the scenario crashed that member's gateways for 5.1 s. The slowest receipt arrived after 5.4 s,
so about 0.3 s after the restart.

**Fix.** The record has each crash, and a latency omits exactly the time for which that gateway was stopped. Those instructions stay in every rule: their time
before the crash and after the restart must add up to at most 3 s. The limits, the scenario and the seed are unchanged.

**Test.** That command.

**Cost.** None.
