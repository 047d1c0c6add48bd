# A flood of small envelopes or enrolments delays finality beyond 3 s (K33)

**Found by** the models that [paced rounds under a flood](../flood-pacing.md#still-open) and [wrote the promise check](../promise-check.md).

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
Without checks, the flooded rounds ran at full speed and the simulated disks exhausted the test's heap, so obsolete envelopes still slow the rounds.

**Test.** `FinalityLatencyTest.meetsTheLatencyPromiseUnderAFloodOfEmptyInstructions` and `...OfRepeatedEnrolments` failed without the fix.
`ByzantineEnvelopeTest.obsoleteEnvelopesAreNotCheckedAndForgeriesBesideThemAre` covers the limits of the rule. A reviewer (a model) found that no test needed the
condition that the unit is not ordered yet; `orderedUnitThatIsReplayedFromTheLogIsNotAttested` fails without it.

**Cost.** One registry lookup per envelope on the consensus thread; not measured. A forged envelope that is obsolete no longer exposes its unit's creator.

An independent reviewer (a model) found that this fix had replaced `FloodPacingTest`'s workload, and failed the original with 59 rounds against a limit of 40. Both workloads now run.
Obsolete envelopes lengthen a round by 1 ms per 15, up to the same 256 ms as before, and a proven forger's no longer count. The newer workload is near its limit of six uncertified heights:
it reached seven with one of eight seeds before this change, and with the test's seed while the two intervals were added. The larger one now applies.

## Still open: signatures that are not obsolete

`FinalityLatencyTest.meetsTheLatencyPromiseUnderAFloodOfInstructionsThatNoLiarAttests` is expected to fail.

**Cause.** Traces of the fifth row showed two defects. Each validator paced its rounds by its own checks, so the lightly assigned ones and the liars outran the other
verifiers, and units were ordered before their attestations. And miss scores grow by height, so in rounds of 500 ms the liars were still in most rings after 15 s.
Either way every validator checked the whole flood, which takes 655 ms per round.

**Reverted fix.** In commit `d3e85c4b`, a detector found the at most f creators whose units stand out. Two thirds of their envelopes counted as unchecked at every validator, and no ring relied on them.

| p99 (ms) by seed | From 3 s after the first block | From the first block |
|---|---|---|
| Before, six seeds | 3,515 to 7,315 | 3,417 to 7,851 |
| Only the pacing, six seeds | 2,553 to 3,617 | |
| Both, eight seeds | 2,063 to 2,359 in six; 3,101 and 3,181 | 2,063 to 2,251 in three; 3,953 to 4,983 |

An independent reviewer (a model) then showed, in the simulator, that it also paced an honest load on at most f validators. A longer round holds more envelopes, so above 15,000 per second
each round was longer than the last: at 24,000 on 4 of 16 validators, p99 rose from 0.9 to 4.3 s and throughput fell by 40%. On real processes, one liar of four that filled its units with envelopes of an unknown gateway, which need no check, raised p99 from 0.45 to 4.3 s. Both are worse than the flood.
`SkewedLoadTest` fails on that commit. A next attempt must tell the two apart, for example by whether the busy creators attest.

The detector also left the onset open. Nobody can check an instruction before its gateway's enrolment is decided, so a flood's first three or four rounds have no attestations, and their checks wait behind those of newer units.
That is the right column above, and probably its two misses on the left.
By reading, liars can repeat it with further gateways; new enrolments cost three times as much, and so may invalid signatures in units that a colluder links.

| Failed attempt | p99 (ms) |
|---|---|
| Without the detector, one seed: a ring of verifiers with a stride from the digest | 4,363 |
| The same: ordered units are checked before assigned ones that are one or three rounds newer | 17,199; 8,147 |
| The same: 1 ms of round interval per 5 or 3 unchecked signatures, not 10; per 5, and up to 1 s | 3,617; 4,311; 3,225 |
| Only the detector's rings, without its pacing; one seed | 22,335 |
| With the detector, from the first block, eight seeds: the simulator charges nothing for an envelope of an unknown gateway, as a real check would not | 2,763 to 8,879 |
| That, and a flooder's unit is attested at once | 2,307 to 7,395 |
| That, and ordered units precede the flooders' assigned ones | 3,751 to 11,151 |
| Attested at once, and rounds of up to 1 s | 3,277 to 4,183 |
| The detector also counts obsolete envelopes and registrations | Repeated enrolments: 2,391 to 5,883, from about 1,250 |
| No detector, four seeds that give 4,471 to 7,315: every validator paces by the unattested envelopes of earlier rounds | 3,061 to 6,619 |
| That, and the interval falls by at most 10% per round | 2,833 to 5,647 |
| Both, and a miss counts by the unit's envelopes | 2,575 to 10,287 |

Real processes show that onset too. Four validators and their load of 500/s shared four busy cores, which left each about 0.2 cores for verification, and one filled its units with 8,192 envelopes.
One run each; every accepted instruction became final.

| Flood | Commit | Worst window's p99 (s) | Median after 21 s (s) | Refused |
|---|---|---|---|---|
| `flood_enrolments` | Before the detector | 17.0 | 0.9 | 245 |
| `flood_enrolments` | With it, which ignores enrolments; a busier machine | 19.4 | 0.8 | 569 |
| `flood_instructions` | With it | 12.4 | 2.0 | 0 |

Repeats of an enrolment are obsolete only once it is ordered, so each validator first checked about 25,000 of them.

A design, not built: link a flooder's unit only once it is attested, and likewise any unit that
descends from one. Such units would then use spare CPU time before their ordering, and no block would wait for them.

## Still open

One run each of the files in `scenarios/faults`, on commit `f9b1e019` and an otherwise idle machine with 32 cores. Nothing was refused or unfinished.

| Scenario | Worst window's p99 (ms) |
|---|---|
| `flood-instructions.json` | 2,885 |
| `flood-enrolments.json` | **4,487** |

The second run used 15 cores on average. Its miss was not traced, and has no deterministic test.

**Later.** The unattested flood is fixed by [acknowledged parents](../acknowledged-parents.md).
