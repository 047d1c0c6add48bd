# What ends each wait

Written by reading `sync`, `fetch`, `recovery`, `block` and `fork`, after [several rules](bugs/stalled-fetch.md) had stopped ordering for good. It assumes q
connected honest validators. "Waiting" means that the (f + 1)-th highest claimed height has gained fewer than five blocks in 2 s.

## Fetch

| Wait | Ends | What f liars can do |
|---|---|---|
| A missing parent may be in flight | 30 ms to 3 s after its child's arrival | Double a stall's drain period, up to 3 s |
| A slot is asked of another peer | At that peer's reply, or after 200 ms plus the queueing delay; then two more are asked | About log f timeouts |
| One open request per peer | At the reply, a new connection, or a pong that was sent 500 ms later | Block only their own |
| One backlog request | After 400 ms of silence or 1 s, plus the queueing delay. The next source is random | Take their share of the requests |
| The backlog is queued on the link | When one of the f + 1 oldest peers' units lacks a parent that is not queued, or after 3 s without a new quorum | End it early |
| A pending unit | Is dropped after 10 s without progress; its creator's status exchange repeats the newest | Fill only their own space |
| The source's budget | Is repaid equally among debtors | Use their own shares |

## Sync

| Wait | Ends | What f liars can do |
|---|---|---|
| Before the first download | After 600 ms without a block while any peer is ahead, or without one in a cluster that is over five ahead | Start it early |
| `AWAITING_SNAPSHOT` | After 3 s | Nothing |
| `DOWNLOADING` | At the target or the (f + 1)-th highest claim. It also fetches and decides after 3 s without a block while the cluster is waiting | Nothing |
| Heights above the q-th status are queued | When the cluster is waiting, that status has not risen for 3 s, or fewer than f + 1 sources are slow | Prolong it only while they complete checkpoints and an honest source is slow |
| A request for the next block | A second peer is asked after 600 ms, plus at most 1.5 s of transfer | 2.1 s each, then they sort last. Up to 60 s each if this validator is far behind and an honest source is slow too |
| One snapshot download | 600 ms of silence, 3 s per first chunk, or the continuation timeout; the checkpoint bounds the chunks | One such download each; retries rotate over f + 1 peers |
| A snapshot's confirmation | After 3 s | Nothing |
| A failed source's backoff | After at most 16 s | Nothing |
| The bulk lane | Either end dials it at each tick of the live connection | Nothing |
| The store's backlog, or a full disk | When the own disk recovers | Nothing |
| Retention waits for a lease | 60 s after its last request, or on a full disk | Renew it for the two newest snapshots |

## Recovery

| Wait | Ends | What f liars can do |
|---|---|---|
| q - 1 or q replies | Requests repeat every 500 ms and on each connection. A recovering validator counts among the f, so q others answer | Nothing |
| A reply's unit must be admitted | Status exchange and fetching bring it, or a checkpoint covers it | Not be counted |
| Units wait until the forkers are known | At q - 1 statuses; peers answer a status with the proofs that it lacks | Not be counted |
| Between a claim and its check | After 5 to 8 s; 13 to 16 s after another process's higher claim | Nothing, because claims are signed |
| A pass that took over 4 s is repeated | At the first one whose q - 1 replies take under 4 s, or under twice the two previous ones' time and 60 s | Nothing |
| A claim's reply waits for an earlier extension | After at most 112 s | Delay only their own claims |
| The fence | When the others have completed its round | Nothing |

## Block

| Wait | Ends | What f liars can do |
|---|---|---|
| A checkpoint's shares | Open blocks' shares repeat after a status; a certified block is downloaded; a downloaded recent block is signed | Complete a checkpoint that only they hold, which honest validators form again |
| A batch's verdicts | The own workers check what lacks attestations | Add work |
| Deciding waits for checkpoints, and units for both | With the two rows above | Nothing |
| An envelope waits for block time | Five rounds after an own unit is ordered, and at most 3 s after its creation | Use those 3 s, if honest clocks are wrong too |

## Fork

| Wait | Ends | What f liars can do |
|---|---|---|
| A peer's push of variants; a parent list's rate limit | After 500 ms; after 100 ms | Nothing |
| A reply waits for an own alert's certificate | 800 ms after the alert is durable | Demand two alerts |
| An alert's shares | It repeats after each status, until its units are below the floor | Nothing, [unless](bugs/k21-fourth-alert.md) a fourth alert is needed |
| A quorum without proven forkers | After 3 s | Nothing |
