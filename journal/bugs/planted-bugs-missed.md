# The simulator's checkers missed two planted bugs

**Found by** a run of every patch of `scripts/check-planted-bugs`. One patch no longer applied, and 23 were caught.

| Patch | How it showed | Cause | Fix |
|---|---|---|---|
| `execute-above-boundary` | Five of 97 seeds failed, all with an exception in a validator | `agreement` needed the next epoch's header at that height, and the validator failed earlier | An honest share above its epoch's last height violates `agreement` at once. [The bound for old shares](k27-old-shares.md) relies on that rule too |
| `replay-cancelled-approvals` | Seven early seeds failed with a stalled change or an exception | `approved_change` needed the old record to be ordered again, and other failures came first | It now fails as soon as a used start record is applicable again |

**Test.** The script itself. It now stops at a patch's first detection, instead of after five failures.

**Cost.** None in the product. Seeds keep their schedules.
