# A TypeScript cursor from after the revocation hid it

**Found by** an independent tester (a model) of the clients and connectors, on real processes.

**Symptom.** `getGatewayCursor` succeeded for a revoked gateway. With that cursor, every validator gave only an unproven `RefusalError`.

**Cause.** The cursor's ordinal was above the revocation's, so no receipt stream contained it.

**Fix.** The search already verifies the gateway's last receipt. If that is a revocation, it throws `RevokedError`.

**After pruning** the search still succeeded, as another tester (a model) showed. It now fails once f + 1 validators report the
revocation. "reports a pruned revocation only if f + 1 validators claim it" failed before that.

**Also fixed.** The same tester saw by reading that, from epoch 1, the search ignored the address that was passed to `open`. The
[fix for replaced keys](k29-typescript-replaced-keys.md) had caused that.

**Tests.** The revocation test of `cluster.test.ts`, and "finds the cursor through the address that its connection was opened with". Both
failed without the fix.

**Cost.** None.
