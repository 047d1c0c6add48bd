# `inbox tail` passed an undecided entry, and printed no watermark under load

**Found by** independent tests.

**How it showed.** After a `key_unavailable` entry, the command printed later entries, but never that plaintext, another watermark or an error, even once the key was installed. At 100 payments per second, `--watermarks` printed nothing.

**Cause.** A reader's watermark stops for good at an undecided entry, and `LinePrinter` did not reopen it. It printed a watermark only after 200 ms without a block.

**Fix.** The command prints the undecided entry as its last line, and fails with the `--from` that repeats or skips it. A watermark follows a block whenever it has advanced by over a second, and precedes a final error.

**Rejected.** Waiting and reopening. The command would then print one ordinal twice, or hide the position that a disclosure needs.

**Tests.** `LinePrinterTest` and `SealingProcessTest`.

**Cost.** Listing an inbox with several missing keys takes one run per such entry.
