# A liar could hold a TypeScript reader's catch-up at 1.25 times real time

**Found by** reading during an independent test, and then shown in virtual time.

**How it showed.** A source that sent one second of block time per 0.6 s was never replaced, although others could have sent the backlog at once. At the limit, an hour's backlog would take four hours.

**Cause.** A source was judged only against a fixed minimum speed.

**Fix.** While the reader is behind, it measures each candidate for 5 s, and then changes only to one that was twice as fast. The candidates include an honest validator. A new source also waits until the buffer has room;
each change had added a block beyond its limit.

**Tests.** "leaves a source that limits a catch-up…" and "opens no further stream while its buffer is full" in `readers.test.ts`.

**Cost.** A catch-up of over 5 s changes its source up to f + 1 times, and uses distant validators for 5 s each. That was not timed on real processes.

**Not changed.** The Java reader has the same minimum speed in `DelayMeter`, by reading.
