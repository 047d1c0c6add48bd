# Peers of earlier releases keep no claim and no extension

**Replaced** by [supported versions](../supported-versions.md): a peer without claims is no longer accepted.

**Found by** a reviewer (a model) who read `PassLifetime`. A validator behind a slow link relies on an [extension](slow-link-never-signs.md) also if its repliers have
peer version 2, and so never received it.

**Effect.** The recovery fence does not depend on it: that covers the units of a process that has stopped. The extension serves only the
[rule against two running instances](second-instance-takeover.md), which needs an honest peer of version 3 among the repliers of both. Without such a peer the rule fails at any
delay, because nobody returns the claim. With one, the extension was granted. So a peer of an earlier release counts among the f, with or without extensions.

**Why it cannot be fixed.** Such a peer returns only the newest unit that it has of the requester. The second instance's first unit may still be in transit when it
replies, so the first instance has the same replies as in a run without a second one, in which it must sign.

| Rejected without building | Reason |
|---|---|
| Count only replies of version 3 in an extended pass | It closes no run of the test below. A validator behind a slow link would stop signing during an upgrade, where 0.2.0 signs |
| Count only those in every pass | The first upgraded validator would never sign |

**Test.** `SigningPermissionTest.firstInstanceDoesNotSignAfterAnotherHasRecoveredBesideAnEarlierRelease` is an expected failure, and has no slow link. The exposure is that of 0.2.0, and
ends with the upgrade.
