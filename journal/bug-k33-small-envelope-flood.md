# A flood of small envelopes or enrolments delays finality beyond 3 s (K33)

**Found by** the models that [paced rounds under a flood](flood-pacing.md#still-open) and [wrote the promise check](promise-check.md).

**Symptom.** In the simulator, 5 of 16 validators fill their units with valid envelopes, at the default unit limits. Round trips take
70 ms, and verification has 0.7 cores, as on a busy four-core host. No other work costs time.

| Flood | Cost of a check (µs) | p99 before (ms) | p99 after (ms) |
|---|---|---|---|
| None | 135 | 270 | 270 |
| Repeated empty instructions | 45 | 3,293 | 1,180 |
| Repeated enrolments | 135 | 18,735 | 1,237 |
| Instructions that never become final | 45 | 1,923 | 3,019 |
| The same, and no liar attests | 45 | Not run | **4,355** |

The fix does not apply to the last two rows. The fourth varies that much with the units' digests, which choose the verifiers.
The enrolments first gave 12,879 ms, because two flooders had fenced themselves when a peer reported their own unit of a far future round.
The lab's flooder now hides such reports from its core.

**Cause.** f validators can add about 10,000 signatures to every round. A repeat is valid, so its creator is never exposed, and rounds wait for the checks.

**Fix.** At a unit's admission, an envelope that can no longer add an entry counts as valid without a check. The unit is not ordered yet, so every
validator executes it in a later state, in which the envelope is still obsolete. So the attestation is safe also for earlier releases.
Without checks, the flooded rounds ran at full speed and the simulated disks exhausted the test's heap, so four obsolete envelopes slow the rounds like one check.

**Test.** `FinalityLatencyTest.meetsTheLatencyPromiseUnderAFloodOfEmptyInstructions` and `...OfRepeatedEnrolments` failed without the fix.
`ByzantineEnvelopeTest.obsoleteEnvelopesAreNotCheckedAndForgeriesBesideThemAre` covers the limits of the rule. A reviewer (a model) found that no test needed the
condition that the unit is not ordered yet; `orderedUnitThatIsReplayedFromTheLogIsNotAttested` fails without it.
`FloodPacingTest`'s flooders now sign instructions of their own, because its repeats no longer cost the checks that it is about; its limits are unchanged.

**Cost.** One registry lookup per envelope on the consensus thread; not measured. A forged envelope that is obsolete no longer exposes its unit's creator.

## Still open: signatures that are not obsolete

`FinalityLatencyTest.meetsTheLatencyPromiseUnderAFloodOfInstructionsThatNoLiarAttests` is expected to fail. The honest validators' workers are then
busy throughout. By reading, new enrolments cost three times as much, and so may invalid signatures in units that a colluder links.

| Failed attempt | p99 (ms) |
|---|---|
| A ring of verifiers with a stride from the digest, so that adjacent liars load no particular neighbours | 4,363 |
| Ordered units are checked before assigned ones that are one or three rounds newer | 17,199; 8,147 |
| 1 ms of round interval per 5 or 3 unchecked signatures, not 10 | 3,617; 4,311 |
| Per 5, and up to 1 s | 3,225 |

A design, not built: link a unit with far more signatures than the (f + 1)-th busiest creator's only once it is attested, and likewise any unit that
descends from one. Such units would then use spare CPU time before their ordering, and no block would wait for them.
