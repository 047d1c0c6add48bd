# A repair answered an accepted payment with the receipt of an earlier use of its key

**Found by** an independent test, on real processes.

**How it showed.** A key was paid, expired, and was accepted again 30 days later. One other outcome was lost. After the repair, the key had `final` with the old receipt, or 409, and was never paid.

**Cause.** The replay restarted at the first ordinal, and any receipt with the key digest removed the pending row. It also replaced intact outcomes, which lost their deadlines.

**Fix.** [Each row has the ordinal of its acceptance](../gateway-journal-format-4.md). A row of an earlier format without one gets 410 if an entry may be an earlier use.

**Test.** `KeyReuseTest`, with a lost outcome and with damaged counters. **Cost.** Journal format 4, and one lookup per step of a replay.
