# A jump to three times the capacity refuses members within their share

**[Credit](../credit.md#the-asynchronous-client) has replaced the in-flight limit, the adaptive windows and the backlog reports of this entry.**

**Found by** the models that measured [a sudden overload](../overload-onset.md). Its test ran one seed, and lost its expected-to-fail marker when an unrelated
change altered the model's random sequence. Seven of eight seeds still had 1 to 302 refusals, and the worst such member had a p99 of up to 3,330 ms.

**Cause.** In traces of the affected gateways, no validator had refused them. They refused themselves, in two ways:

1. Validators' queues differ in a full cluster, so a resent copy often overtakes the first, and honest links become `FAULTY`. One gateway had six such
   links and an eighth of a window on the seventh. Its envelopes waited in the gateway, where no validator could apply their member's weight.
2. While a gateway's rate rises, its instructions in flight exceed the last 3 s of receipts even if each takes only 2.5 s.

**Fix.** Both apply in a full cluster, while no link has answered `OVERLOADED` for 4 s. Envelopes that find no room overflow to suspect links. And the
backlog is not excessive while every envelope is at a validator and at most 3 s old.

| Change | Seeds with refusals within the share |
|---|---|
| None | 7 of 8 |
| Only the overflow | 2 of 8 |
| Only: backlog reports do not shrink windows before a refusal (not kept) | 4 of 8 |
| Both of those, with a lower limit for overloaded gateways | 5 of the 5 that were read, each with under 10 |
| The overflow and the rule on time (kept), with several variants of that limit | 0 of 25 runs |

**Test.** `LatencyPromiseTest.refusesNoMemberWithinItsShareWhenTheLoadJumpsToThreeTimesTheCapacity` has three seeds, with 93, 125 and 233 refusals without the fix.
`FullClusterRefusalTest.refusesNothingAtARisingRateWhileEveryReceiptIsOnTime` shows the second cause without a seed. `GatewayRoutingTest` no longer allows
340 refusals. The model again charges for the handshakes of its first 15 s, as in release 0.2.0; an independent reviewer (a model) found that their
exemption hid three refusals in `UNIFORM_OVERLOAD`.

**Cost.** In a full cluster, a link that does censor can get an eighth of a window again. All figures are from the model.
