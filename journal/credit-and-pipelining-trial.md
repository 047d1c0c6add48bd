# A trial of credit, forwarding and pipelined payloads

An independent tester (a model) read the three mechanisms, and then looked for wrong answers and lost work, not for latency. All runs shared a saturated machine, so
they give no timing figures.

## Finds

| Defect | Found by |
|---|---|
| [Cancellations during a pause made a gateway refuse everything](bugs/cancellation-counts-as-receipt.md) | An outage under the mixed application below |
| [Units of nonces kept staged and forwarded envelopes out of units](bugs/nonces-exclude-staged-envelopes.md) | Reading every user of "the queue is empty" |
| [Pipelined units were not timed, and their payloads were copied for each peer](bugs/stage-timer-misses-pipelining.md) | Reading every user of `UnitMessage` |

None gave a wrong answer or lost an instruction.

## Runs

The *mixed application* has eight Java gateways and three TypeScript ones. The Java ones are ordered or unordered, with 1 or 16 instructions per envelope, and two have a remote key that is
sometimes slow or offline. They mix `submit`, `submitAsync` with timeouts of up to 40 ms, deadlines, cancellations and bursts. For Java it checks that no refused payload has a receipt, that each outcome
agrees with the receipts, and the order of an ordered gateway. For both it checks that every accepted instruction gets an outcome, and that no number stays a gap.

| Run | Result |
|---|---|
| The mixed application on four validators with units of 70 KB, three with a narrow configured uplink: a kill, two overlapping pauses, a reconfiguration and a kill of all | Passed. No validator then had outstanding cost or used credit, or had counted an overdraft |
| The same after the [batch interval](batch-interval.md), with `retention_bytes` set and a pause of the clients' processes | Passed |
| The same with 45 s without a quorum | Passed these checks, but showed the first find |
| `nauset submit` of both releases, 8,000 lines each, on a mix of both releases' validators and through a validator's upgrade; then that of 0.4.0 through the activation | All 16 commands printed every receipt. The validators counted overdrafts, so they had suspended streams |
| The lab on 3 Mbit/s with a busy member and bursts: a kill, a full disk, a reconfiguration, restarts of gateways, a pause, a partition and a wipe | No violation, nothing unfinished |
| The lab on 8 Mbit/s with one member that ignores credit and one that hoards it, a reconfiguration and a pause | No violation, nothing unfinished, and no refusal for the other two members |
| `member enrol` and `submit` of a member whose other gateways overload the cluster, also with `has_priority` in every request | All succeeded |
| 1,500 seeds from 7,100,000 on the first pipelining commit, and 2,000 from 7,200,000 after these fixes | Passed, with 83,000 and 104,000 pipelined units |
| 200 scripted runs with remote validator keys that go offline, forwarding, pipelining, nonces, reconfigurations and up to 30% of the payloads and forwarded frames dropped | Every accepted envelope became one entry, and nobody was muted. The seeds have no remote keys |

The durable gateway was only read.

## Wrong guesses

- That a backlog in the format before an activation is forwarded, and makes the proxy close the connection. `isExecutable` does not check the format, but `StaleEnvelopeFilter` removes such envelopes first.
- That streams with priority starve their member's other gateways. The allocator's priority is strict, so two streams that always wait would. Real gateways limit what they have in flight, which left enough turns.

## Left, by reading

- A Java gateway allows eight responses per empty request. A validator whose supply changes more often during a stream's first request looks like a liar, which costs a reconnection.
- The second copy of a probe can use a link without checking its credit again. No run counted such an overdraft.
- If a unit of a remote key is dropped, the staged payload overtakes its envelopes. A block then skips those of an ordered gateway, which resends them.
- The simulator's liars neither send pipelined messages on purpose nor learn envelopes from them.
