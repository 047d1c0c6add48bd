# Round pacing

An instruction waits for its validator's next unit, one round for a head to link it, two more for the beacon, and one delay for
the checkpoint. This entry tests what shortens that. **Decision:** only the first tier (`vote-splitting.md`) gains enough to keep.

Figures are p50 / p99 in ms from `./nauset-lab simulate --profile ... --processing-ms 6`, one seed and 2 to 20 simulated seconds
unless stated. They exclude the client's hop and CPU contention.

| 64 validators | `atlantic` | `global` |
|---|---|---|
| No fault, tier size n | 303 / 435 | 693 / 887 |
| No fault | 270 / 347 | 638 / 782 |
| The 21 best-connected killed, afterwards | 445 / 487 | 950 / 1,039 |
| The same with 1% loss | 738 / 936 | 1,559 / 1,999 |
| 150 validators, no fault | 286 / 351 | |

On `global`, instructions submitted 1 s after the kill took up to 2.6 s (2.1 to 2.6 s over three seeds; 2.7 s without the tier). The
simulated kill loses frames in transit, which probably splits the vote on the last units of the killed validators. With
`fixed_votes` `10` the maximum was 1.9 to 2.3 s; that setting was not tested further.

## Levers, each alone at 22 validators

| Variant | `atlantic` | `global` | Kept |
|---|---|---|---|
| Default: 50 ms interval | 267 / 346 | 526 / 640 | |
| 35 ms interval; 29% more rounds on `atlantic` | 227 / 305 | 526 / 641 | No: CPU limits capacity, and each round costs packets |
| 65 ms interval; 23% fewer rounds on `atlantic` | 321 / 410 | 527 / 640 | No |
| Wait 5 ms for more parents | 281 / 371 | 543 / 666 | No |
| Wait 15 ms for more parents | 314 / 404 | 576 / 772 | No |
| Create at once when f + 1 peers are in the next round | 267 / 346 | 526 / 640 | No |
| Create at once when any peer is | 264 / 335 | 526 / 640 | No: one liar would set the pace |
| Never skip a single round | 267 / 346 | 526 / 640 | No |

On `global` the network sets the pace, so no timer matters. Simulated validators start in phase, so alignment was tested again on
`atlantic` with `--pause-ms 150`, over three seeds:

| Variant | p99 | Worst member |
|---|---|---|
| Default | 395-398 | 415-440 |
| Follow f + 1 peers | 385-388 | 430-455 |
| The same, and never skip a single round | 388-413 | 453-513 |

A gain of 3% does not justify making `round_interval` no longer a lower bound.

## Fetch delay under loss

7 of 22 killed, 1% loss:

| Delay | `atlantic` | Requests | `global` |
|---|---|---|---|
| 30 ms (kept) | 627 / 804 | 409 | 1,298 / 1,791 |
| 10 ms | 555 / 709 | 744 | 1,218 / 1,617 |
| 0 ms, polled every 3 ms | 526 / 693 | 1,086 | 1,252 / 1,690 |

A shorter delay gains about 10% where the target is already met. On a loaded validator it would request full payloads that are
only queued, which this simulation cannot price.

## Attestations

An average validator checks 35% of the signatures at 64 validators on both profiles, which is its assignment of 23 in 64, and 33% at
150. With 21 killed or withholding it checks 51 to 54%, against an assignment of 23 in 43. So attestations arrive before their units are
ordered, and local fallback is within the rounding of these figures, about 1%. Verification takes at most 6 ms here; the margin under real
load was not measured.

## Phases at distant sites

A Frankfurt unit reaches the first tier about 6 ms after the next round has begun, and waits a round. Creating it later should remove
that wait. To bound the gain, each site was given a fixed phase on the wall clock. 31 validators, `atlantic`, `--pause-ms 25`:

| Variant | p50 / p99 | Worst member |
|---|---|---|
| Default | 275 / 345 | 366 |
| Create after 25 ms when f + 1 peers are ahead | 273 / 344 | 366 |
| All sites in phase | 265 / 339 | 344 |
| Europe 30 ms later | 264 / 335 | 362 |
| London 40 and Frankfurt 35 ms later | 265 / 339 | 358 |

A gain of 40 ms was expected. At most 10 ms does not justify a controller that would have to find these phases, so none was built.
