# A flood of small envelopes or enrolments delays finality beyond 3 s (K33, open)

**Found by** the models that [paced rounds under a flood](flood-pacing.md#still-open) and [wrote the promise check](promise-check.md).

**Symptom.** In the simulator, 5 of 16 validators fill their units with repeated valid envelopes, at the default unit limits. Round trips take
70 ms, and verification has 0.7 cores, as on a busy four-core host. No other work costs time.

| Flood | Cost of a check (µs) | p50 (ms) | p99 (ms) |
|---|---|---|---|
| None | 135 | 240 | 270 |
| Empty instructions | 45 | 2,375 | 3,293 |
| Enrolments | 135 | 7,799 | 12,879 |

The last run charges the few instructions as enrolments too. Two of its flooders fenced themselves after a peer had reported their own unit of
a far future round, so the flood was not at full strength throughout. Neither flood has run on real processes.

**Cause.** The limit of 32,768 / n envelopes lets f validators add about 10,000 signatures to every round. A repeat is valid, so its creator is
never exposed, and rounds wait for the checks.

**Not fixed.** A lower limit [refuses honest load](flood-pacing.md#the-unit-limits). Skipping the check of an envelope whose numbers are all final
would stop repeats, but not a liar that signs new instructions, and was not attempted.

**Test.** `FinalityLatencyTest.meetsTheLatencyPromiseUnderAFloodOfEmptyInstructions` and `...OfRepeatedEnrolments` are expected to fail.
