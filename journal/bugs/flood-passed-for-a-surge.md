# A flood of useless instructions passed for a surge

**Found by** an independent test on 64 hosts. With 21 validators flooding, the median credit window fell from 3 MB to 1.3 MB, 16 to 34 validators were short of credit for 12 s, and gateways refused 28,000 instructions of the standard load.
The cause was found by reading, and reproduced in the simulator.

**Cause.** `OverloadDetector` counted every instruction in admitted units as load. A liar's instructions thus showed a surge, in which the window and the intake limit are smaller, and one waiting stream suffices to state an overload.

**Fix.** Instructions that are final, beyond the sequence window or of an unusable gateway are not counted. Honest validators include almost none, so real overloads are detected as before. Its gain on hosts was not measured by itself.

| Rejected without building | Reason |
|---|---|
| Omit or cap the f busiest creators | The honest validators take 1.5 times their load and the resends, so each such statistic still rises by more than the tolerated factor of two |
| Subtract what each block did not make an entry | It corrects the surge only a latency later, and the refusals began within 4 s |
| Count a deficit of final entries as a pause | The onset of a real overload also delays blocks |

**Still open.** Copies of instructions that are not final yet still count. With `flood`, which repeats those, the test's window shrinks as before.

**Test.** `FloodCreditTest`.
