# A validator that had missed units kept staged payloads beyond their bound

**Found by** seeds 63024926 and 63029326: 34 full payloads of one creator, against a bound of 33.

**Cause.** A selected payload was always stored, because its holders' windows were thought to bound the total. They do so only while all validators free a payload at about the same time.
In both seeds the validator had taken the blocks from its peers, so it kept payloads whose units were long certified, for up to 96 rounds below its floor.

**Wrong guess:** that a liar's flood was needed. The slots at the failure were one per round, all confirmed, and none had an admitted unit.

**Fix.** A selected payload is stored only while the creator has fewer than 30 full ones there. The checker's bound is unchanged.
Evicting the oldest was rejected: selected payloads fill the window on purpose, so that a liar cannot use each half of the validators in turn.

**Cost.** A payload that was not stored is fetched again with its unit.

**Test.** `SeededRunTest.keepsTheStagedPayloadsOfOneCreatorWithinTheirBound`, with both seeds.
