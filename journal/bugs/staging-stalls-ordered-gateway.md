# An ordered gateway is late after its own pause (open)

**Found by** an independent test. One of four validators demands staging and stops. A gateway at 350 payments of 30 KB a second pauses for 2 s, and new payments then take 4 to 7 s.

**Wrong guess:** that the gateway's timeout fires on its own backlog. One traced run, on cores that were 69% busy, had a p99 of 4.1 s and no timeout at all.

**Cause.** An ordered gateway sends nothing until the copies on its present link have their results, which took 0.4 to 0.9 s each time. In that run it waited four times in 8 s. Twice a validator refused envelopes that
its credit had covered, with 88 and 715 in flight. Standing credit includes the stream's last second and reserves nothing, so a backlog can spend more than the queue takes. Twice the gateway left a link that was short of credit.

**Not fixed.** That run already had [the rule that keeps a gateway on a link that drains its backlog](pause-refuses-ordered-submit.md#traced). A smaller window halved the resent and refused copies in that entry's model, but not the late refusals.
Limiting standing credit to the queue's room would change every busy gateway, and could not be measured on hosts in time. A test of the queue alone did not reproduce the refusal, so which of its two limits refuses is not established.

**Test.** `CreditModelTest.orderedGatewayKeepsThePromiseAfterItsOwnPause` is expected to fail.
