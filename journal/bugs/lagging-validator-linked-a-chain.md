# A lagging validator linked a liar's chain

**Found by** an independent test. With two liars of seven, a validator that restarted 20 blocks behind got a chain of 50 to 68 full units from one of them. Ordering then stopped for 22 to 27 s.

**Cause.** A lagging validator admits many rounds at once, so it applied neither windows nor the pacer, on the assumption that its links come too late to matter. `SkippedUnits` judges by own units, of which it had none.
Once it was current, its first unit linked the chain, and every peer fetched 100 MB through one relay window.

**Fix.** While it lags, a validator judges by its peers' units. If a creator's unstaged payloads that at most f creators have linked after three rounds amount to a full unit, it demands staging, and treats that creator as a withholder.

| Rejected | Why |
|---|---|
| Release a unit once another creator links it | A second liar can |
| Pace during a lag too | The pool passes 16 MB/s or more, so a lag of seconds passes a long chain |
| Apply the windows | One peer delivers whole rounds to a lagging validator, which would fill its relay window |

**Second fix.** An independent test bypassed the first, for 17 to 20 s. One abandoned unit caused the demand before the chain was counted, so the creator was no withholder, and a round that needed the chain's last unit for 100 ms released all of it.
Now no unit that was admitted during a lag gets that release; it needs votes. That replaced the mark as a withholder. `chainThatARoundOfALaggingValidatorNeedsIsNotOrdered` had 19 units ordered without it.

**Cost.** A busy honest creator whose units are linked over three rounds late can make a lagging validator demand staging.

**Left.** Four to five full units of each liar become linkable before the demand, and a lagging validator logs one unit of each liar per round without a window.

**Test.** `StagingDemandTest.chainThatReachesOnlyALaggingValidatorIsNotOrdered`.
