# A new gateway needed 4 to 8 s while f validators were frozen

**Found by.** An independent tester (a model) of a record of clients' requests.

**Symptom.** With its own validator and its first standbys frozen, the first receipts took up to 7.8 s.

**Cause.** Handshakes began after 0, 1, 3 and 6 s, a schedule that protects cold validators.

**Fix.** While no link has answered and there is no sign of an outage, the allowed handshakes double every 0.7 s, up to seven.
Validators that are starting have refused connections before, and keep the slow schedule.

**Test.** `SilentLinkTest.getsAReceiptInTimeAlthoughItsFirstFiveValidatorsAreFrozen`, which failed without the fix.

**Cost.** Up to seven handshakes per new gateway if validators accept connections but are slow to answer.

**Reproduction.** It failed six of six runs on three saturated cores, with 7 to 40 s. On twelve cores of its own it passed three of three, with at most 2.1 s. With freshness proofs and the
[fix for handshakes](handshake-collapse.md), it passed its one run on an idle machine. On three cores of a machine with a load average of 130, before that fix, members with a running validator took 7.6 s and those with a
frozen one 7.3 s, so there the cause was the lack of CPU.
