# The promise check's `clients` part crashed at its last instruction

**Found by** a model that ran every part of the promise check. CI runs only `smoke`.

**How it showed.** `nauset submit` exited with an error in `read_order`, and the later parts did not run.

**Cause.** The check piped a line without its line end, which `submit` [refuses as possibly truncated](submit-signal-truncated-line.md).

**Fix.** The line has its end. The check's other piped line already had one, and no rule changed.

**Test.** `checks/promises/run clients` crashed without the fix, and passes with it.

**Cost.** None.
