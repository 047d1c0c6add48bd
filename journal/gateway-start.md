# Whose receipt is it?

## Problem

A receipt names a gateway, a sequence number and a payload digest, but no process. Release 0.1.0 took any receipt below the start's
ordinal for another process's. With too high an ordinal it reported its own payments as `CONFLICT`, and an application paid again. With
`FIRST_USE` on a used key it reported an old, equal payment as the new one's `FINAL`.

## Options

| Option | Verdict |
|---|---|
| Compare the block's time with the submission's | Clocks would decide whether money moves |
| Trust the first validator's status | A liar could cause a false `CONFLICT` |
| Ask a quorum at every start | 576,000 handshakes when 9,000 gateways restart |
| Ask a quorum when the status disagrees | Liars can trigger a third of that |
| **Sign nothing until the number is checked** | Chosen |

A verified receipt for a number that this gateway has not signed is certainly foreign. The status call that opens every link shows
whether a check is needed, so a correct start pays one round trip, and a false status costs one lookup. An ordinal cannot exceed the
sequence numbers used plus the enrolment, so the stream starts no higher, and too high an ordinal loses no receipt.

The first version trusted one validator's `NOT_FOUND`, so a liar could turn an old, equal payment into `FINAL`. A start whose ordinal
exceeds that bound now needs f + 1 such answers; only the application can trigger that cost. Any other equal payload below the start's ordinal
fails its future instead of guessing. If the start is plausible and the first
validator hides the history, or two processes sign the same bytes at once, only a unique reference in the payload tells them apart.

## Parallel handshakes from 128 envelopes

After the change to protocol version 4, the model's cold start had a p99 of 3,020 ms from the first quorum. Seed 1 had met the promise only narrowly, and other
seeds missed it too. The p99 in ms:

| Change | Seed 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| None | 3,020 | 3,120 | 3,050 | 2,770 | 2,640 | 2,790 |
| A timeout of 1.5 s in place of 2 s after an outage | 2,920 | 3,190 | 3,130 | 2,750 | 2,690 | 2,880 |
| The next handshake after 0.7 s in place of 1 s | 2,720 | 3,010 | 3,030 | 2,770 | 2,600 | 2,800 |
| **Two handshakes from 128 open envelopes in place of 256** | 2,660 | 3,020 | 2,920 | 2,710 | 2,580 | 2,740 |
| From 64 | 2,710 | 3,040 | 2,760 | 2,820 | 2,530 | 2,640 |

Only 128 improves every seed, and it adds no handshakes. Seed 2 still misses the promise by 20 ms.
