# After an epoch change, blocks were dated over 1 s ahead

**Found by** an independent tester (a model) of the core, on real processes. Two of five clocks were an hour ahead. After a refresh, receipts were dated up to 1,377 ms after their
arrival, and instructions expired over 1 s before their deadlines.

**Cause.** The epoch's start counted as a time that a majority had confirmed. It already led by 1 s, and the first units added that lead again.

**Fix.** The start is only a time that continues, like any block's.

**Test.** `BlockTimeTest.epochChangesBesideAMinorityOfWrongClocksLeaveBlockTimeCorrect` failed without the fix, with a lead of 1,830 ms. The simulator's checker exempted every epoch that
started ahead, and now only one that starts over 1 s ahead. It still misses this bug, because the first round's parents show it no correct clocks.

**Cost.** An epoch's first unit more often carries a clock frame.
