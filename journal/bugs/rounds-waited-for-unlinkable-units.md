# Rounds waited 1.5 s each for units that could not be linked

**Found by** a run on 64 hosts with 21 liars and a power loss. 33 s after the power had returned, nine rounds took 16 s, with idle hosts, and up to 32,000 payments a second were refused.

**Cause,** by the metrics and a simulation; the run had no trace. Every quorum came to need an honest validator that had just caught up. Its peers had missed its last unit before the lag, so they reported it as a withholder for its next eight units.
A validator waits for a quorum without reported creators if q others are active. Liars counted as active because their units arrived, although none was linkable. So each round waited for the timeout.

**Wrong guesses:** that the demand for staging had ended, and that honest creators' staged payloads had expired. Only liars' payloads expired then, which made their units unlinkable.

**Fix.** A creator counts as active only if its unit of this round or the last is linkable. Paying the timeout only once was rejected: the few recipients of withheld units would then never wait again.

**Not confirmed on hosts.** A similar stall [recurred among 150 validators](../host-runs-0.5.0.md#the-last-runs) after this fix, so the fixed wait may not have been the cause of the first.

**Left** (by reading). A liar whose linkable units each arrive just after the timeout still counts, for the eight rounds in which a needed honest validator is reported.

**Test.** `WithholdingReportTest.quorumThatNeedsAReportedCreatorDoesNotWaitForUnlinkableUnits`, whose eight rounds took 10.9 s without the fix.
