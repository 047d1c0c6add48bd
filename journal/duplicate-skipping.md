# Skipping duplicates

## Problem

A gateway that resends puts copies into several validators' units. Every validator then stores and checks them, just when a fault has
made CPU scarce. In prototype runs on 64 hosts, a client that resent everything late had a worst window of 47 s, and 2.1 s when
validators dropped whatever any recent unit held. That rule is unsafe: a forged or never-ordered copy would censor the envelope.

## Decision

A unit omits an envelope only if one of its own ancestors holds a copy, and the envelope is held, not dropped.

| Rejected without building | Reason |
|---|---|
| Any admitted unit counts, with a timeout for becoming an ancestor | A liar can send units that are admitted, never linked and never checked, so it could repeat the delay unexposed. |
| Check the copy's signature first | It costs 45 µs per copy on the consensus thread during the storm. A forged copy in an ancestor is ordered, which exposes the forger anyway. Later adopted: [the first forged copies doubled latency](fork-onset.md). |
| Also look for copies at admission | The index would be shared with the client threads, to save one signature check. |

## Wrong guesses

- An omitted envelope was first reported as `FINAL` once executed. The simulator's `true_outcome` check failed, because the block was not
  yet certified. The outcome is now `UNKNOWN`, and the receipt decides.
- Ordered envelopes were held too. A validly signed copy can be skipped as out of order, which then skips every successor.
- A released envelope kept its position in the queue, so false copies let one member put 57 units ahead of all others.

## Result

On 64 hosts under flooding, withholding and forking in turn, the median validator omitted 61 envelopes per second, of 735 accepted. The
latency gained by this rule alone has not been measured with today's client.
