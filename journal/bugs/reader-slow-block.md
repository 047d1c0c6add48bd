# A block that took over 60 s never arrived

**Found by.** A model that read the code; it was not shown on processes.

**Symptom.** In the reader's simulation, a block that needs 130 s on the link had not arrived after 1,000 s.

**Cause.** A race without a winner discards the incomplete block, and the timeout between races stopped growing at 60 s.

**Fix.** The timeout keeps doubling while no block arrives.

**Test.** `SourceSelectorTest.receivesABlockThatTakesLongerThanAMinute`, which failed without the fix.

**Cost.** After a long time without any block, the next race comes later.
