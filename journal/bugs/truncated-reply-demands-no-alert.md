# A forker's withheld units stopped ordering when they exceeded one fetch reply

**Found by.** The simulator: seed 7516226 at `d4f5b998` failed `progress_active`.

**How it showed.** Of 6 validators, one withheld its units of rounds 11 to 20 from three peers and then forked. Those three restarted and stayed in
`STARTING`, each repeating one fetch request about 1,000 times in 120 s. The schedule is within the fault model. The restarts are not needed:
without them the validators are `ACTIVE`, and ordering stops all the same.

**Cause.** An honest unit linked the forker's unit of round 20. Each requester admitted rounds 11 to 14 under the server's quota, and refused the
rest for lack of a certificate. The server sends an alert once it has sent a peer the same *named* parent twice. But a reply starts with the oldest
ancestor, and rounds 15 to 18 exhausted its byte budget every time, so the named unit was never sent or counted. The seed's budget was 6 KiB. The
default burst is 1.5 to 4 MiB, which a forker's large units can fill too.

**Fix.** If the ancestors exhaust the budget, `FetchServer` counts each of them as named. The second such reply with the same uncertified unit
demands the alert. No rule of signing, admission or recovery has changed, and neither has the limit of two alerts per forker.

**Rejected.** Counting the named parent although it was not sent. That parent may be an honest or a certified unit, which demands no alert.

**Test.** `TruncatedFetchReplyTest`, which times out without the fix.

**Cost.** An alert can now also follow two full replies that repeat a unit for another reason, such as a lost connection.
