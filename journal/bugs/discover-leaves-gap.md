# A late receipt of a crashed process stopped its successor 65,536 instructions later

**Found by.** An independent tester (a model) of a record of clients' requests.

**Symptom.** A gateway started with `GatewayStart.discover` while a site with some of its predecessor's envelopes was cut off. After the site's return it worked for a
whole sequence window, and then every instruction failed as `BEYOND_WINDOW`.

**Cause.** A receipt without an open instruction raises the next number. Nobody used or cancelled the numbers in between.

**Fix.** The next `submit(payload)` cancels them. An application that supplies its numbers keeps them.

**Rejected.** Assigning those numbers: they are the ones that the predecessor may still have in flight, so new payments would end as `CONFLICT`.

**Test.** `GatewayHistoryTest.cancelsTheNumbersThatALateReceiptOfAnEarlierProcessSkips`, which failed without the fix.

**Cost.** One cancellation per skipped number.
