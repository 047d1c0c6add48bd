# The documented Python client retried a 50 MB body for ever

**Found by.** A trial user (a model).

**How it showed.** `urllib` got a connection error in place of the 413.

**Cause.** The client sends its whole body before it reads, and the server closed the connection first. Why its discarding of the body ended
early was not found out.

**Fix.** The server replies, and then reads the rest of the body, after every refusal.

**Test.** `GatewayProcessTest.checkEncodedBodies` sends 50 MB before it reads. The manual's client got its 413, and a 401 with a wrong
token.

**Cost.** The server reads a refused body of any length, without keeping it.
