# Review of staged payloads (model-labelled)

A model that wrote none of it read the first implementation, `f0d6775b`, and tried to break its claims. It ran none of these attacks, and the times are calculated for 64 validators with default limits.

## Claims that held

- **No vote, decision or block reads the staging state.** It only restricts the choice of parents.
- **An earlier check of signatures is safe to attest.** It is tied to the whole digest and to one epoch's core, and a clock lead changes no envelope.
- **No message makes the consensus thread throw.** A clock lead is range-checked when it is read, and replacing it does not change the payload's length.
- **Rounds continue with q honest validators after restarts and losses.** A unit without a confirmation is queried repeatedly, every payload passes the pacer in the end, and a released unit is confirmed to whoever asks.
- **Memory is bounded** by the slots in range, the windows and the headers per peer.
- **Block time.** Envelopes are selected with an earlier unit's ancestry, so their block is no earlier. A deadline that passes while a payload is staged is exposed like one in a unit.

## Finds

All of them cost time, and none an order.

| | Attack | Effect | Proposed fix |
|---|---|---|---|
| R1 | Votes name a payload by 64 bits of its digest. The creator chooses both payloads, so a collision takes 2^32 hashes, and serves in every round. It stages the small one, and sends a unit with the large one to three validators | A full unit is linked without pacing, and fetched on the rounds' path | 128 bits |
| R2 | A payload is dropped when a unit uses it. A liar sends an unlinkable unit with it to all but one validator, and a second unit with it only to that one | All others fetch the payload from that validator: 0.7 s per liar | Keep it until its unit is certified |
| R3 | A unit that was never staged needs only 22 honest holders and the liars' votes. The other 21 keep no votes for it | They fetch it on the rounds' path, wait 150 ms and query: rounds of 350 to 450 ms. A host run then showed a window of 16 s for this path | Query at once, and fetch on f + 1 confirmations |
| R4 | A displaced header cancels the fetch of its key, and keys are not signed | Any liar cancels the prefetch of a confirmed payload | Keep the fetch of a selected payload |
| R5 | Payloads and votes have the same range of rounds. A liar stages at its edge | A validator that is a round behind loses all votes, and takes the path of R3 | A narrower range for payloads |
| R6 | One invalid signature ends the check before the vote, and a forger's units still get votes | 12,000 signatures a second reach the ordered checks | Continue the check; no votes for faulty creators |

Smaller finds:

- Payloads whose units a peer never gets stay in their creator's window for 96 + `gc_depth` rounds. After two such losses with full payloads, the peer refuses an honest creator, and pauses reading from it.
- f liars can request 32 MB/s of payloads that they already hold from each validator.
- Under a flood, the pool gives a busy honest creator 0.73 MB/s and 545 envelopes a second above its window, so it depends on forwarding.
- With f creators crashed or empty, the median is the 26th percentile of the others. Many honest payloads then pass through the pool, where every validator checks them.
