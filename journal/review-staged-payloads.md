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

## Staging on demand

The same model then read `0f57b8ad`, in which R1, R2, R4 and R5 are closed, and staging applies only on demand. Safety still holds. It found no permanent stall, because every validator votes for all deferred units after 3 s without a round.

| | Attack or accident | Effect | Proposed fix |
|---|---|---|---|
| D1 | A liar keeps a demand active, but always less than 2 s from its end. No validator counts its relays while a demand is active, and none is sure that all others enforce it | No honest demand can arise, and unstaged units get votes as in R3 | Count relays until the demand is certain |
| D2 | A liar sends demands of 50 ms to 22 validators without a pause. They repeat one per second | Only those enforce staging, and wait 100 ms in every round | Enforce only what was repeated |
| D3 | After a demand, a slow creator puts its pipelined payload into a round that is enforced everywhere | That unit and its descendants are unlinkable until the floor passes, or stall a round for 0.7 s | Requeue the payload |
| D4 | A validator whose input is delayed by over 1 s takes each repetition for an extension | The demand lasts as long as it lags | Do not extend by a repetition |
| D5 | An honest creator stages an identical payload twice, and the second confirmations trail its unit | A peer may refuse its payloads for 4,096 rounds | No penalty while an unused slot has the digest |
| D6 | f / 3 + 1 false reports of withholding, or a single one among nine validators, make a creator expensive | A busy creator among idle ones has one payload open at a time | A higher threshold, or a minimum allowance |
