# Callers without a token held every connection with single bytes

**Found by:** an independent test.

**How it showed:** 18,500 connections sent their headers a byte at a time. Neither `/livez` nor a payment got an answer for 140 s.

**Cause:** The only limit was an idle timeout, which each byte restarted.

**Fix:** After a connection's first 10 s, bytes restart that timeout only if it has presented a valid token. Otherwise only a complete request does. So a slow caller holds a connection without a permit for at most about 14 s, and the check for bytes that a busy server has not read still applies.

**Test:** `HttpServerTest.slowBytesKeepNoUnauthenticatedConnectionOpen`.

**Cost:** None. A flood that keeps reconnecting still competes with other callers for the listen queue, which only a firewall can prevent.
