# A small `sequence_window` stopped or starved the gateway

**Found by.** An independent tester (a model) who reviewed the gateway's fixes, on real processes.

**How it showed.** Plain load ended the service with `BEYOND_WINDOW`, and a long fence above pending rows never completed.

**Cause.** Tags, cancellations and the fence overtook rows that the in-flight limit held back, and then filled that limit with numbers
beyond the window.

**Fix.** Nothing is sent beyond the window of the lowest row.

**Test.** `DurableGatewayContract.longFenceStaysWithinTheSequenceWindowOfThePendingRows` failed without the bound. Both reproductions pass.

**Cost.** If the fence ends beyond the window, the rows complete 64 at a time.
