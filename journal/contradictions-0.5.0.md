# Contradictions in the documents of release 0.4.0

A model-run review compared the requirements, the manual and the API descriptions, and listed 18 contradictions. No promise was weakened to resolve one.
Where the product falls short, the promise stays and the miss is a [known issue](../docs/known-issues.md).

| Contradiction | Which side was right | Resolution |
|---|---|---|
| Finality within 3 s, against later receipts under liars, after cold starts and behind a slow validator | The promise | **Open in part.** The known issues list each miss |
| "Connected", against direct links with twice the load, and a link of 2.5 times the received rate | Both figures, for different things | No protocol orders a load that its links cannot carry. Twice the load is what ordering needs, and 2.5 times a validator's received rate is what forwarding needs. That indirect paths do not count is a narrower reading than the requirement's, and stays in the fault model |
| A position survives any restart, against a fork after more than f unmarked rollbacks, and pruning | The promise | A restored data directory is now [recognized without its mark](bugs/unmarked-rollback-fork.md). A machine that is rolled back with its key directory has lost synced writes, which is no restart. Retention deletes an entry only where an operator has configured it, and changes no position |
| At most once, against a key that is new after 7 days | Both | A transaction is a gateway's sequence number, which the cluster never forgets. An idempotency key is a further promise, whose retention the operator sets |
| A forker is muted, against its reinstatement by any reconfiguration | Both | A reconfiguration needs a quorum of members' approvals, and can replace the key or remove the member. A reinstated forker is proved and muted again at its next fork. Keeping the mute would give an honest member that once restored a disk wrongly no way back |
| Resynchronization after 10 minutes, measured only in earlier builds | The promise | It needs a run of `t9-restart`, and is a known issue until then |
| `submitAsync` keeps 3 s, against 4.7 s at an overload's onset | The promise | **Open in part,** see the known issues |
| An overload is refused, against `submit` and durable gateways that accept its onset | The promise | [Fixed](acceptance-ahead-of-credit.md) for durable gateways. Those of `submit` are late; see the known issues |
| An accepted envelope is queued until it has an outcome, against a late validator that refuses it | Both | `UNAVAILABLE` is an explicit outcome of that validator's attempt, after which the gateway resends. Keeping the envelope was [the bug](bugs/late-validator-keeps-envelope.md) |
| After 30 s of outage, Java reports `OVERLOADED` and TypeScript `UNAVAILABLE` | Each page, for its client | Both are explicit refusals that a caller repeats. Either change would break programs that follow the manual of 0.4.0, so both stay |
| A key is paid once whatever happens to the journal, against a damaged journal of 0.3.0 | The promise | That format has no checksums, so [no conversion can tell](bugs/limits-of-the-conversion.md). It is a known issue |
| A faulty store never causes `PRUNED`, against a partial listing | The promise | [Fixed](bugs/hidden-objects-false-pruned.md) |
| The known issues have every open bug, against two missed targets | The promise | The sealed load's p99 and the distant `tail` are now listed |
| Every ceremony step is safe to repeat, against `install` on an old backup | Both | A repeat is safe. A restore of both directories from before the step is no repeat, and nothing can show it. The page now links the condition |
| `export --from` defaults to the first position in the directory, against a trimmed archive | The history page | Starting at whatever is left would let a part pass for the whole. The option's help is corrected |
| "Up to a third" may lie; requests of 4 MiB, or 1 KiB more | Fewer than a third; 4 MiB + 1 KiB | The `.proto` file and the gRPC page are corrected |
| A retired validator serves its history, or only its status | Both: peers and clients | The epochs page says so |
| The keys `.` and `..`; one token or several | The keys are refused, and each line is a token | Both descriptions now agree with the code |

Two known issues of readers became limits, because no fix exists:

- **Another stream's cursor.** The request of a consumer with a foreign cursor is byte for byte that of a rightful one, which the manual of 0.4.0 promises to answer. Only the `stream` parameter tells them apart.
- **Over 32 streams with one key.** A validator must bound what one key holds, and enough instances reach any bound. The answer is now 429.
