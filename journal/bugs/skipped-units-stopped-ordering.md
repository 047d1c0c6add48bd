# A chain that one validator could not link yet stopped the ordering

**Found by** an independent test of [the previous fix](withheld-chain-stopped-ordering.md). One liar of four still stopped the ordering for 14 s.

**Cause.** The liar sent one validator a proper chain of 22 full units, and kept it from linking them: by a deferred ancestor, or by completing a majority of withholding reports against itself.
Each unit passed the pacer, which bounds a rate and not an amount. When the obstacle ended, one link made every peer fetch them all.

**Fix.** The rule no longer asks why units stay unlinked. Once two own units have skipped unstaged payloads of one creator that amount to a full unit, the validator demands staging, and that creator's further units need votes.
An own unit links every creator's newest linkable unit, so an honest one is skipped only while it is deferred or most validators report its creator.

**Left.** Units of proven forkers are not counted. A few units per liar can gather before the demand, and f liars can release theirs together (by reading).

**Test.** `StagingDemandTest.payloadsThatGatherUnlinkedAtOneValidatorCauseADemand`.
