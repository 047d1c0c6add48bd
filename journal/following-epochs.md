# Following epochs in processes and clients

## Replacing a validator key under load

Peers and clients learn of a new key at different times, so for a while some trust only the old key and others only the new one.

| Option | Verdict |
|---|---|
| Switch the certificate at the boundary | Rejected: it disconnects the validator just when the new epoch needs its first quorum, and a client that is behind cannot reach it for the proof |
| Endorse one certificate with both keys | Chosen. The second signature is in a new extension, so release 0.1.0 parses the first as before |

The certificate's TLS key is generated in memory, because whoever stole the validator key may have the TLS key file too. The validator shows the
new certificate by dialing beside each existing connection when the change starts, not at the boundary.

Tokens do not expire, and a thief of a validator's key can collect them. A token therefore also signs the validator key, unless that is the genesis
key, which keeps released clients working. A token for an earlier key still allows `GetEpochs`; otherwise a client that is behind could
never learn the new key from that validator.

## 9,000 gateways learn of an epoch in the same block

Every receipt batch names the epoch. Pushing the proof on those streams would cost every validator most at the boundary, so gateways fetch it after a
random delay of up to 4 s, within the CPU budget for unary calls. Receipts verify without it, so the delay costs no latency. Each gateway fetches
for itself even when it shares a process, so that the lab measures independent gateways; the process verifies each proof once.

A reported epoch is a hint from one validator. Fetches from different validators overlap, 250 ms apart, so a false report cannot delay a true one for long.

## Measurements

On separate hosts, `atlantic`, 9,000 gateways, 40,000 instructions/s, one run each. Nothing was refused.

| Change | Approval to boundary | p99 per second: before; worst around the change |
|---|---|---|
| 64 validators: three keys replaced, one added, one removed | 7.4 s | 410 to 600 ms; 817 ms (worst window 671 ms) |
| 64 to 150 validators | 17.8 s | 430 to 530 ms; 1,874 ms |

In the first run, p99 was 424 to 551 ms in the 4 s after the boundary, in which the gateways fetch the proof.

On one overloaded machine at 200 instructions/s, so the times are noisy. Nothing was refused, and each history check passed.

| Change | Worst window | Longest gap |
|---|---|---|
| 7 validators with 2 down: two keys replaced, one added, one removed | 1,934 ms | 1,328 ms |
| 4 to 7, then 2 killed | 898 ms | 717 ms |
| 7 to 4, then 1 killed | 443 ms | 142 ms |
| 1 of 4 forks and is reinstated with a new key, then another is killed | 961 ms | 364 ms |
