# Stopping on a conflicting chain

**Problem.** After three of four validators were restored from backups, the fourth installed their snapshot, backfilled their blocks
above its own and served both chains. A snapshot skips the only link that was checked, that of the next block.

| Check | Finds the conflict | Limit |
|---|---|---|
| The snapshot has at least each client's own entries | Before the snapshot is installed | Misses it if every client has sent as much again |
| A downloaded block follows the stored block below it | With the next block, or when backfill closes the gap; again after each restart | Needs a peer that retains that block |

Both are kept. Requiring the next block before any snapshot was rejected: peers may have pruned it, and a validator must still rejoin.
So a validator can serve both chains until that block arrives, and for ever if no peer has it and the first check passes.
