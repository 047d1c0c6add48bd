# Leads on staging

**Found by** two independent tests, by reading. Each was then tried in simulated time only.

| Lead | Cause | Result | Test |
|---|---|---|---|
| A liar resets the escalation of demands | The next own demand lasted four times the last period, also if that was a liar's of 64 rounds | Fixed: within a series of repetitions, the duration never falls | `StagingDemandTest.shortDemandOfALiarDoesNotResetTheEscalation` got 504 rounds without the fix, and expects 1,024 |
| An honest creator that stages equal bytes twice gets no vote for 4,096 rounds | Its second unit counted as a repeated use while the second confirmation was late | Fixed: that confirmation goes to the unit, and ends the penalty unless it has another cause | `StagedPayloadsTest.lateConfirmationOfAnEqualPayloadEndsThePenalty` failed without the fix |
| A creator that is killed during staging blocks its own later payloads | Its abandoned payloads stay open for 196 rounds, and one that counts as a withholder may have only one in the pool | After the restart, nothing of it was ordered for 8 to 8.5 s. [Fixed later](restart-blocked-staged-payloads.md) | `creatorThatRestartsDuringStagingHasItsNextPayloadsOrdered` was expected to fail |
| A liar has a chain of 96 units with one payload linked at one validator | Every such unit passed the sender's window | By reading, gone with that bypass. Three units pass, and one more per 2 s | `unconfirmedPayloadLetsOnlyOneUnitPassAFullWindow` covers the bypass, but no test completes the confirmation |

Withholding the penalty while a second slot is unconfirmed was rejected: a liar could keep such a slot at one validator, and repeat its payloads for free. Releasing abandoned payloads early was rejected too, because
a liar could then have them confirmed and forgotten. A creator would have to store its staged payloads, and put them into units after its restart.

**Cost.** One admitted unit per penalized creator stays referenced. The first version ended the penalty only for an unused slot, but the unit's certification had already closed it.

`WithholdingReportTest.unchangedReportIsRepeated` guards the repetition of reports, and failed with it switched off.

**An ordered gateway's backlog** was found on real processes. With staging and exactly q validators, a gateway at 10.5 MB/s that had paused for 2 s then had a p99 of 3.6 and 6.7 s, against 1.8 s without staging. It leaves its
healthy validator, for a reason that is not established, so it has no test.
