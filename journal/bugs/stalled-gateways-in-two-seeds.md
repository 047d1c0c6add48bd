# Two seeds in which a gateway stalls (both fixed)

**Found by** the simulator: 2 of the 4,000 seeds from 7200001 at `285a7435`. Both have failing remote validator keys, as a tenth of all seeds do, so they may be the [stall that was seen once](../hsm.md) with such keys.
Both end with exactly q validators, which keep ordering. No safety invariant failed.

| Seed | Invariant | What is known |
|---|---|---|
| 7201651 | `progress_gateway` | After a power loss of all four validators, one gateway with 13 open instructions and three links awaits credit for 23 s, and sends nothing. The others continue |
| 7200975 | `durable_progress` | A revoked durable gateway resends its `open_session` to three validators for three minutes, gets `REVOKED` each time, and stays `RECOVERING` |

**Excluded.** Both still fail without the backoff per validator. The second also fails without the members' debt. The first then passes, but that rule refused envelopes only before the power loss, which erases every debt, so its
absence may only change the run.

**Not examined.** A remote-key unit that is dropped takes its nonces with it (`NonceQueue.takenUnit`), so those freshness requests get no proof. Whether release 0.4.0 has either stall is unknown, because its seeds lack these faults.

**Cause of 7201651, and of seed 289 at `73dc702a`.** A validator that loses power forgets an open credit request without closing the link. A gateway with an open request on every link sent no further packet, so
nothing revealed the dead connections.

**Fix.** `LinkCredit` repeats an open request after 10 s. Both seeds pass. Whether the TypeScript client has the same stall was not examined. Seed 7200975 remained open at first; see below.

**Test.** `SeededRunTest.gatewayContinuesAfterAPowerLossOfValidatorsWithRemoteKeys` is tied to its seed; a scripted test is still missing.

**The TypeScript client does not have this stall,** although it never repeats a request. It probes one link every 5 s, and replaces a link after 4 s without a receipt; either packet reveals the dead connection.
With 4 and 10 fake validators a payment was final 1 s after their power loss, and with a single one after 5 s. `gateway-credit.test.ts` keeps the first two cases.

**Cause of 7200975.** Neither the revocation nor the keys. The gateway's receipts were pruned, and five of 16 validators were down. A new holder of the journal then waits for stragglers in two searches, which
takes just over 10 s, and its height does not advance meanwhile. So the standby replaced it after 10 s and started over, and the two instances alternated for three minutes. The `REVOKED` answers were a symptom.

**Fix.** Each takeover doubles that instance's `TakeoverTimer`, up to 160 s, and four timeouts without a takeover reset it. With only that change, the seed passes on the commit on which it failed.

**Test.** `TakeoverTimerTest`. The seed itself no longer reproduces the run, because protocol version 5 has changed every simulation.
