# Revoked gateways' gaps count for ever (K30): a limit, not a bug

**Found by** a model that reviewed the limits.

**Symptom.** A member whose revoked gateways have left 2^20 / n gaps can open no further gap.

**Cause.** The ledger must remember which numbers of a revoked gateway are final, to answer its repeats.

**Fix.** None. It allows no wrong answer: an instruction that would add a gap is skipped with `BEYOND_WINDOW` alike at all validators, and
the lowest open number never adds one, so each gateway of that member still gets every instruction final, in sequence order. Other members
are not affected. The manual promises this behaviour. A second model checked this. Only the member's own gateway keys can use up its gaps,
and it takes at least four of them. Afterwards an envelope that overtakes a lower one has to be sent again, which adds latency.

**Test.** `GapLimitTest.gatewayProceedsInOrderAfterRevokedGatewaysHaveUsedItsMembersGaps`. The added latency was not measured.

**Cost.** None.
