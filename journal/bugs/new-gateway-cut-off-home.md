# A new gateway needed 3.2 to 4.0 s while its validator was cut off from its peers

**Found by.** An independent tester (a model) of a record of clients' requests.

**Symptom.** On idle cores, 4 to 10 of 24 gateways took over 3 s if they opened within 6 s of the cut.

**Cause.** Such a validator still answers and accepts. A new gateway's first timeout is 1.5 s, and it then opened one link, so a second timeout passed 3 s. An ordered gateway resent
its resumed payment to the same validator before that link was ready, and waited for it again.

**Fix.** A gateway without a receipt that has a late link opens others at once until three are not late, if its last handshake took under 0.5 s. When another link proves a new block, all envelopes move to it.

**Test.** `SilentLinkTest.getsReceiptsInTimeAlthoughItsFirstValidatorsAreCutOff`; five of its seven cases failed without the fix.

**Reproduction.** A first version waited until all links were late. On three shared cores it had 1 of 72 starts over 3 s, and beside a second cluster 11 of 72. A second cut-off link that is not late yet
would explain the one; `SilentLinkTest.getsItsFirstReceiptInTimeAlthoughAllOfItsLinksAreCutOff` failed with that version.

**Cost.** Two more handshakes for a gateway that starts during a pause, and one more copy of its resumed payments.

**Same mistake.** That tester also saw a repeated final number take 4.7 to 7.3 s beside frozen validators, because its lookup waited 5 s for each. After 1 s without a reply, it now moves to the
gateway's primary validator. `SilentLinkTest.findsTheReceiptOfARepeatedNumberInTimeAlthoughTheFirstValidatorsAreFrozen` failed without that.
Another tester (a model) still measured 7.2 s when the primary itself froze. After 2 s, also on an open connection, the lookup now moves to the next validator (`...AlthoughItsPrimaryFreezes`). It moves only once,
so that saturated validators get few further handshakes; each further frozen validator costs 5 s.
