# Creators that withhold from most validators are not linked

**Problem.** A liar can send a small unit, or the header of a confirmed payload, to one honest validator. That one links it, and all others must get it from there within the round.
[Relays](unit-relays.md) hide that for fixed recipients, at the price of twice the bytes, but not when the recipient changes in every round.

**Decision.** Each validator reports the creators that have omitted it. From protocol version 5 on, a creator that a majority reports is neither linked nor relayed, unless a
quorum needs it. Such liars then cost what silent ones do, whatever their units' size. The recipients need the reports because they see no gap themselves.

## Results

Simulated on `atlantic` with `--host-cores 2 --fixed-costs`, f liars that also relay nothing, and one seed. Each cell has the time per block and the worst window's p99, in ms.
Other changes lie between some columns, and moved the first by up to 6%.

| 31 validators | Relays | Relays wait for the next flush | For 10 ms | Avoid on own evidence | **Majority reports** |
|---|---|---|---|---|---|
| One fixed recipient for all | 63; 730 | 68; 630 | 54; 665 | 85; 741 | 81; 732 |
| One per liar, changed every 12 rounds | 101; 1,185 | | | 124; 1,199 | 81; 1,165 |
| One per liar, changed every round | 146; 1,380 | 183; 1,459 | 155; 1,385 | 81; 808 | 80; 1,117 |
| One fixed recipient, three times slower | 72; 891 | | | | 86; 1,423 |
| The same, four times slower | 84; 4,114 | 168; 4,296 | 167; 4,390 | 108; 6,094 | 295; 4,816 |

Crashes give 80; 490, and silence beside the host that is three times slower 88; 804.

| 64 validators | Relays | Majority reports |
|---|---|---|
| Three fixed recipients | 75; 894, at 2.3 MB/s and 2,074 writes/s | 88; 990, at 1.3 MB/s and 1,537 writes/s |
| One per liar, changed every round | 178; 1,779 | 87; 1,441, with a wait of 80 ms |
| Silence | 93; 935 | |

**The cost.** With fixed recipients, relays gave faster rounds, because the liars' units replaced the slowest honest ones. That gain was the liars' to withdraw, by silence. The
reports were chosen for the worst case, and because large withheld units are then not downloaded at all.
Among 13 validators on `global`, the default withholders now give 99 ms per block, against 88 without a fault, under 95 with relays alone, and 167 with silence. So `relaysKeepTheFaultFreeBlockRateUnderWithholding`
holds only in version 4, and version 5 is tested against silence.

## Failures and wrong guesses

- **Batching the relays** saves a third of the writes, but second-hand relays are what makes changing recipients bearable.
- **Avoiding a creator on own evidence** makes everyone but the recipient avoid it. They then wait for the recipient, whose unit has all the withheld parents.
- **A wait of 80 ms** for a quorum without reported creators often expired, after which their units were linked without relays: 136 ms per block among 64. The wait ends with the honest quorum anyway, so it became 400 ms, as in the tables.
- **A recipient skipped rounds.** It waited for the honest quorum of one round, then saw the next completed by withheld units, and signed above it. That round then lacked its unit, so everyone
  needed the liars' units, with all their unlinked ancestors. On hosts, 60 KB to three gave seven stalls of 1 to 3.2 s and a window of 12.7 s, against 6.8 s without reports. The simulator's recipients were too fast to show it.
  A recipient now steps back to the round that its peers need. The wait is 1,500 ms, because linking costs more than any usual pause, and it is skipped if the awaited creators are disconnected or have passed the round.
  Simulated with three recipients at half the speed and pauses of 300 ms: 165; 1,396, against 154; 1,245 with silence. The recipient that is four times slower: 102; 4,065.
  On hosts, the same attack then gave a window of 6.4 s, and 1.8 s from 10 s after the onset. What remains is the onset: the units that are linked before the reports arrive lack attestations.
- **Any gap as evidence** also reported a creator that had merely been down. A unit in the gap must now be known.
- Sending a withheld parent along with the own unit was not built: with many recipients, each validator would verify up to f² copies per round.

## Still open

- Liars that reach more than a sixth of the validators are not reported by a majority. Relays then serve their units, from that many sources.
- A liar clears its reports by delivering eight units, and is then linked for about three more rounds. So f of them can still cause a fetch in most rounds.
- An honest creator that loses its connections to a majority is linked again only after eight units.
