# A TypeScript client reconnected several seconds after an outage

**Found by** an independent test, with a proxy that reset every connection for 25 s.

**How it showed.** Payments that began after the outage took up to 7 s, and those of a Java gateway at most 1.9 s.

**Cause.** Each validator's backoff doubled to 8 s, plus jitter, even while the client had no link. A status of `UNAVAILABLE` also closed the link, and added to that backoff.

**Fix.** While a client needs a link and every validator is in backoff, it tries the one with the oldest failure, after 0.8 s and at most four times a second. A reader needs one while it has at most f.
A link with the status `UNAVAILABLE` stays open and is asked again, so that a starting validator gets no further handshakes.

**Tests.** In `gateway-failover.test.ts`, "finalizes within 3 s after outages…" and "keeps its links to validators that are starting…"; in `readers.test.ts`, "reads within 2 s after outages…".
