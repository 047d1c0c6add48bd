# Gateways never returned to a validator after its shortage

**Found by** the [host runs](../host-runs-0.5.0.md): without any fault, 19 of 64 members had a p99 of 740 to 1,000 ms, against 440 to 670 for the others.
Their validators still streamed most of their gateways' receipts, but accepted as little as a tenth of their load.

**Cause.** A validator restores standing credit only in reply to a request. Both clients asked for credit only while an envelope waited, and none waits if another link has credit.
So one short shortage at a cold start left the primary without credit for good, and every envelope went to a random, more distant validator. A trial of home needs credit too. Release 0.4.0 has the same rule.

**Wrong guess:** that the trials' penalties or the proof rule kept the gateways away.

**Fix.** A primary or preferred link that was passed over only for its lack of credit gets an empty request, at most once a second and not under a suspected overload. That reserves nothing, and needs no change in validators.
On 64 hosts, the p99 without faults fell from 886 to 494 ms, and the worst member's from 1,001 to 577.
Asking every such link made `refusesNothingWhileSlowHostsDelayEveryRound` fail, with 4,770 ms against its 4,500. That test passes only on some seeds.

**Tests.** `EndedShortageTest`, and "returns to its own validator after a shortage there" in `gateway-credit.test.ts`.
