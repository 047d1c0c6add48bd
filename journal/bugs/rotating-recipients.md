# Liars that changed their one recipient in every round doubled the round time

**Found by** a developer (a model) in the simulator: 178 ms per block among 64 validators, against 93 ms with silent liars.

**Cause.** Each recipient linked the unit, and no subscription could follow it, so every round waited for a fetch.

**Fix.** [Withholding reports](../withholding-reports.md).

**Test.** `WithholdingReportTest`.
