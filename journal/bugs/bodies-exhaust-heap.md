# Concurrent valid bodies ended the HTTP gateway with an OutOfMemoryError

**Found by** an independent test, with 5,000 connections and payloads of 500,000 bytes.

**Cause.** Each request allocated its whole length when its headers arrived. Only the count of requests was bounded.

**Fix.** All bodies share a budget of a sixteenth of the heap, beyond which a request gets 429. A body reserves its whole declared length at its first byte, so that some of many
concurrent ones complete. It keeps the reservation until the journal has answered, also after the request's own timeout, because the journal's queue holds a copy.

**Test.** `RequestBodyTest.refusesABodyWhileOthersHoldTheMemory`.

**Cost.** With the default heap of 2 GiB, at most 4,096 requests of 32 KiB are open at once. That is twice the limit of pending bytes.
