# `PRUNED` for a removed member's inbox named no ordinal

**Found by** the simulator: `true_inbox_reply` at seed 7100177 of commit `70a59802`.

**Cause.** A validator stored no block yet, and its newest one, in memory, was the last with that inbox. Its `PRUNED` was true, but had `first_retained_ordinal` 0 although it knew the inbox's end.
A first guess, that it did not know its first retained position, was wrong.

**Fix.** The error names the inbox's end whenever the validator can prove it.

**Test.** `InboxStreamTest.namesTheEndOfADeletedInboxWhoseLastBlockIsTheNewest`. The seed passes.
