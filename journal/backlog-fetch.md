# Fetching a backlog

**Problem.** On 64 hosts under 21 withholders, an honest validator that had fallen behind advanced 3 to 5 rounds a second, with 300 requests a
second and idle processors. Restarted validators showed the same pattern for up to 9 s.

**Decision.** One request at a time fetches 16 rounds from a random peer. The number of peers that are asked for one unit is bounded.

## Causes

| Cause | Effect |
|---|---|
| Every peer was asked for the oldest round, and a peer whose copy came second counted as unreliable | Such peers blocked no other request, so all were asked again, and none for many rounds |
| Peers served no unit of a block over 32 heights old | A restarted validator held a quorum of each round, so it downloaded blocks only after each stall |
| Lost replies marked honest peers as failed, without a bound | No relays, and every request 200 ms later, for 30 s |
| Fetched parents counted as a queueing delay | All waits grew to 1 s just after a backlog |

The suspected serving budget was no cause in the simulator. Its factor of four for reads from the log was removed, because time is charged anyway.

## Result

Simulated, one seed: 22 validators, 17 MB/s, a round trip of 70 to 100 ms for the lagging one. Each cell has the lag in rounds, and the requests and
fetched megabytes of 4 s (6 s for the last case).

| Version, cumulative | 7 withholders; it misses their units for 2 s | 7 withholders; it is down for 1 s | 3 withholders; down for 1 s; slow blocks |
|---|---|---|---|
| Before | 15 after 4 s; 438; 75 | 11 after 4 s; 336; 68 | 42 after 6 s; 337; 9 |
| The backlog request; old units are served | 5 after 0.5 s; 210; 43 | 4 after 0.5 s; 104; 81 | 2 after 0.5 s; 27; 20 |
| Bounded requests per unit; the corrected delay | 1 after 0.5 s; 39; 21 | 2 after 0.5 s; 74; 40 | 2 after 0.5 s; 23; 20 |
| The final code, with the rules for slow links below and unrelated changes | 1 after 0.75 s; 69; 31 | 2 after 0.75 s; 75; 54 | 0 after 3.5 s; 10; 7 |

In the last case the first blocks take 2.5 s, and the final code waits for them because it delays the request for a gap. In the first two cases the cluster made 5 or 6 rounds a second before, and 19 after. The onset of the mixed lies at 64 validators did not change:
1,283 to 1,412 ms before and 1,282 to 1,388 after on `atlantic`, over three seeds.

## Failures on the way

- **Slow links.** The first version failed all four cases of the limited link, as an earlier attempt had. Just after a reconnection it requested the
  whole gap, which blocks then replaced, and later it kept fetching queued units. A gap now waits 300 ms for statuses, and two slow replies
  suspend the request. Timing only a reply's new units did not detect the slow link. On real processes, three of three runs were then within
  two blocks after 20 s.
- **Busy validators.** Ignoring fetched parents also hid a real queue, because the fetched copy came first. With connections up to 700 ms apart,
  a validator of 100 received 4,294 copies for 4,370 units. The creator's later copy is now a sample, which left 181.
- **A peer that lost a race stays reliable.** That, with another change, halved the requests in one case and raised them in another. It was dropped for the bound.

| Rejected without building | Reason |
|---|---|
| Different rounds from many peers at once | Later rounds wait as pending units, and overflow their source's share |
| The nearest or fastest source | Colluders can be nearest, and each can waste one timeout |
| A new message that names slots | 0.1.0 peers would need the old mechanism beside it |

## Still open

- After an outage of 1 s, a validator receives some rounds both as units and as blocks, because it has missed their checkpoint shares.
- Two liars that are asked in succession can fake a slow link for 10 s. If the missing creators also keep sending old units, the backlog then
  closes by a few rounds per round trip.
