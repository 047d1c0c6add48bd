# `blocking_members` was empty in a stalled change

**Found by.** An independent tester (a model) of the core, on real processes.

**How it showed.** A recipient acknowledged two of three dealers and crashed, or lied. The change stayed in `dealing`, and no
field named anyone.

**Cause.** A name needed f + 1 reports, but a stall needs only f + 1 dealers without a certificate, and some of those may be down
or lying.

**Fix.** If no validator has f + 1 reports, the status names those for which any validator waits, and the dealers that have no
ordered dealing and wait for nobody. A stall always leaves an honest validator without its certificate, so the list contains a
cause. `waiting_for` shows who reports whom.

**Test.** `ClusterViewTest`: two tests of the names failed without the fix.

**Cost.** A liar can add an innocent name to that weaker list.
