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
