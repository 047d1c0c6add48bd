# Do the tests find the defects of release 0.1.0?

**Problem.** The tests for these defects were written with their fixes, and had never run on `b74bec5`.

**Method.** A *test* is today's, copied into a checkout of `b74bec5`. Only its class's other methods were removed, and `FakeCluster.TIMEOUT`
was lowered to 8 s. A *script* is a prototype run on four real processes; each was run unchanged on both builds, and passes today. A
*program* is a prototype with the input of the named test, which was not ported.

| | Defect | Check | Result on 0.1.0 |
|---|---|---|---|
| 1 | Too high a start ordinal | Test `GatewayOutcomeTest.reportsItsOwnPayments…` | `CONFLICT` for 1 and for 4 of 4 own payments |
| 2 | Shared mutable state | Tests `GatewayOutcomeTest.copiesPayloads…`, `keepsTheOutcome…` | `CONFLICT, CONFLICT, FINAL`; the outcome is the caller's `TimeoutException` |
| 3 | `nauset submit` | Scripts: two processes with one key; UTF-16 and CR input | 2 successes for 1 position; 4 lines ordered |
| 4 | TypeScript cursor | Test "finds the true cursor although its own validator lies" | Sequence 0, expected 1 |
| 5 | [Block time](block-time.md) | Three tests of `BlockTimeTest` | Dated a year ahead; dated at the start of the stall |
| 6 | Turkish locale | Test `ReceiptJsonTest.ignoresTheCaseRules…` | `"kind":"ınstructıon"` |
| 7 | Pruned receipts | Script | 4 of 4 operations are wrong |
| 8 | Blocking call in a callback | Test `GatewayOutcomeTest.failsABlockingCall…` | Both cases time out |
| 9 | `/readyz` with a hung disk | Script; `ReadinessTest` needs new classes | `ready` after 45 s |
| 10 | Conflicting chains | Script | A ready validator serves a broken chain |
| 11 | Second instance | Three tests of `SigningPermissionTest` | It signs beside the first, stays `ACTIVE`, and never learns of its muting |
| 12 | Zero ceremony share | Program for `DegenerateShareTest` | All 7 dealers qualify, and all 6 installations fail |
| 13 | Queue fairness | Program for `SubmissionQueueTest.acceptsLightMembers…` | With two heavy members, 200 of 200 light submissions are refused |
| 14 | Alternating enrolments | Test `EnrolmentLatencyTest` | 0 of 128 entries after 350 ms |
| 15 | Descriptor limit | Script | One validator exits |

Most rows stand for several related defects, and only the named one was run. The two tests that remove a recovery mark do not compile on
0.1.0. A script for row 11 *passed* on 0.1.0, because it takes a warning in either instance's log for the notice.
