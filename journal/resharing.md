# Resharing

## Problem

Receipts must verify with one genesis file for ever, so every committee needs shares of the same checkpoint key. Up to f dealers
and f' recipients may lie, any validator may crash at any step, and ordering must not slow down meanwhile.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How do recipients report that they are ready? | The first design ordered one record per recipient, with a digest of the new public keys. That needs a set of signers in the replicated state, a relay for joining validators, which create no units, and a protocol to fetch keys by digest | One certificate that carries the keys. It has 39 kB at 150 validators, and `max_unit_bytes` must hold it |
| Who orders a record that many validators complete at once? | All at once would send 39 kB to each peer in one round. One chosen validator may be faulty | Eight groups, 250 ms apart. The gain was computed, not measured |
| How does the work reach the workers? | A callback per signature check and write, as elsewhere in the core; or plain blocking code that runs as one background task at a time | Blocking code. "Write, then acknowledge" is two consecutive lines, and no write can follow its erasure |
| How are losses and restarts repaired? | Persisted acknowledgements and a reply to each; or repetition | Recipients repeat their request, acknowledgement or ready signature until the ordered state shows its effect. Only seeds, dealings and shares are stored |
| What if the key directory is read-only? | Stop, like after any other write error; or report it | Report it in `status`. Upgraded validators with the old systemd unit would all have stopped at the same block |
| Which shares belong to an epoch? | The file with its number; or those that match its public keys | The public keys. A validator that is down during a change of version alone has written no file for the new epoch |
| How is a later epoch's fork proof verified offline? | An option for the epoch proofs; or an export that holds them | The export holds them. Every new cluster is in epoch 1 within seconds, so the documented command would have failed |

The simulator runs the same `PolynomialPair`, `CommitmentPair` and `ChangeDriver`. It replaces only the `SharingScheme`: a commitment is
the polynomial itself, modulo 2^61 - 1.

## Cost

All validators' drivers ran on one thread, with the real cryptography, simulated links and secrets in memory. The table divides
that thread's CPU time by the size of the next committee. Each ordered record's signatures were checked once, not by every validator.
One run each, on a busy shared AMD EPYC guest.

| Change | CPU seconds per validator | Dealing message, kB | Start, dealing and ready record, kB |
|---|---|---|---|
| 64 to 64 | 1.05 | 12.7 | 8.5, 4.3, 16.8 |
| 64 to 150 | 2.78 | 29.2 | 15.8, 10.0, 38.9 |

A prototype of the arithmetic alone had taken 1.2 and 3.4 s. The work runs at a low priority beside ordering, so it was not optimized.

## Failures and wrong guesses

- Erasure first overwrote a file in place and then deleted it. A crash in between would have left a dealer's seed of zeros, and a
  validator that saw the old attempt again would have dealt its share from it. The file is now renamed first.
- The lab rewrote a host's whole key directory at every start. Once new clusters activated version 2, that deleted the epoch proof, and
  the restarted validator refused its data directory.
- A liveness check is a poor detector of an acknowledged dealing that is lost, because simulated members cancel a change that a faulty
  validator blocks. The simulator checks the store at each message instead.
