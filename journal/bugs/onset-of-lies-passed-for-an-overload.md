# The onset of lies passed for an overload

**Found by** an independent test on 64 hosts, with mixed lies at the standard load (`4cdaee40`). Three seconds after the onset the median credit window fell from 3.0 to 1.4 MB, and stayed there for 17 s, at the end with a quarter of it
in use. Gateways refused 98,000 instructions, and the worst window had a p99 of 11.8 s.

**Cause.** By inference from that constant window, the validators were in the state `OVERLOAD`. `OverloadDetector` excuses a shortage only after a deficit of instructions in units. Only a quarter of the usual rate became final in
the first 3 s, but resends and the liars' copies filled the units, so there was no deficit. An overload then lasts as long as any request exceeds the room, which the busiest gateway's do.

**Fix.** A final rate below half of the usual one also starts a recovery of 12 s. A final rate above twice the usual one ends it, because the dip was then the onset of a surge.

| Rejected without building | Reason |
|---|---|
| No overload for 12 s unless the final rate has risen | An overload from 85% of the capacity would keep the large window for that time |
| Count each gateway's highest sequence number | It misses the envelopes that arrive out of order, and so understates the surge of a busy gateway |
| A window of twice the offered rate times the latency | Under a real overload it grows without a bound |

In the next runs, the last one without the fix had a window of 1.4 MB and 6,814 refusals, and the first with it 4 to 7 MB and 161. Their worst windows were 11.0 and 7.1 s, but only the first had a slow host.

**Cost.** An overload that first halves the final rate, and never doubles it, keeps the large window for up to 12 s. That was not measured on real processes.

**Test.** `CreditAllocatorTest.stallOfTheFinalRateIsNoOverloadAlthoughUnitsAreFull`.
