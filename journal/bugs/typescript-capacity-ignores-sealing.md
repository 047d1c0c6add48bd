# TypeScript's `waitForCapacity` ignored the sealing backlog

**Found by:** an independent test.

**How it showed:** It admitted 20,000 sealed payments at once, which took up to 19 s.

**Cause:** It compared only the count in flight with what the cluster accepts.

**Fix:** It also waits while 128 instructions await their sealing.

**Test:** "makes a bulk sender wait for its sealing" in `gateway-sealing.test.ts`.

**Cost:** None.
