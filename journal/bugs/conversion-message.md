# "Converted" was logged despite a failed block, or never

**Found by:** a review; an independent tester (a model) saw the first case on real processes.

**How it showed:** The message followed "Cannot convert the block". By reading, a restart after the conversion logged nothing,
although the guide waits for the message.

**Cause:** A failed height left the set to convert, and only a change from converting was logged.

**Fix:** Each mount logs its state: converting, waiting for peers, or converted, with the number of remaining blocks.

**Test:** `StoredArchiveTest.logsTheEndOfTheConversionAtEachStartUnlessABlockIsLost`, which fails if a failed height leaves
the set again.

**Cost:** None.
