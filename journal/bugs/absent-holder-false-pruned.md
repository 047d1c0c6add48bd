# A false `PRUNED` while an absent member's validator had the data

**Found by** two independent tests, after a review had suspected it.

**How it showed.** A change named absent the only validator that retained some entries. It kept following the blocks, but `tail` and `inbox tail` ended with `PRUNED`, and the HTTP reader answered 410.

**Cause.** Clients listed only the members with shares, and `QuorumQuery` took "every listed validator has answered" for "every validator has answered".

**Fix.** `QuorumQuery` gives `PRUNED` only after an answer from every member of the committee, whichever list it was given. Readers, queries whose reply proves itself, and the gateways' searches for
receipts and ordinals use `ValidatorDirectory.listHolders`, which ends with the absent members. Envelopes are still routed to the others only. The TypeScript client already asked all members.

**Tests.** `AbsentHolderTest`, `GatewayHistoryTest.asksAnAbsentValidatorForAPrunedReceipt` and `SessionChannelTest.continuesAtAnOrdinalThatOnlyAnAbsentValidatorRetains`. Seven of their eight cases failed without the fix;
the eighth checks that `PRUNED` is still reached.

**Cost.** While an absent validator is down, pruned data gives `UNAVAILABLE` with `isPrunedAtQuorum()` after 10 s, as for any other silent validator.
