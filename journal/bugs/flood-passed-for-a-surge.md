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

## Copies of open instructions

On 64 hosts, the median window still fell from 3.0 to 1.4 or 1.7 MB for 2 to 4 s at the onset of mixed lies, when liars' copies and resends filled the units.

**Fix.** `RecentInstructions` counts each sequence number of a gateway once, in a direct-mapped table of 512 KiB. An eviction only counts a number again. Trimming the busiest creators was rejected again: under Zipf's law the others
hold about half of the load, so it would hide every surge below four times the usual rate.

**Cost.** One or two table lookups per envelope on the consensus thread. Its effect on hosts was not measured by itself. Liars can still add new numbers with forged signatures, as far as their units are admitted.

**Test.** `FloodCreditTest.copiesOfOpenInstructionsDoNotShrinkTheCreditWindow`, which was expected to fail.

Each of the two cases of `RecentInstructionsTest` fails with one planted bug: a table that forgets everything, and one that does not compare its keys.
