# K26: a stolen TLS key and tokens do not expire

Known from the design, and examined by reading. Neither gives a wrong answer within the fault bound, so nothing was changed.

| Stolen | What the thief can do | Why no answer is wrong | What ends it |
|---|---|---|---|
| A validator's TLS key | Take its connections, read payloads, and send any unsigned message in its name | Units, shares, records and dealing requests need the validator key or a share. Every rule that trusts unsigned claims needs f + 1 or q distinct validators, so the thief is one lying validator, and the guarantees count it among the f | Replacing the validator key |
| A token | Read at one validator what its client may read | An envelope or approval needs the client's own signature, and the token names one validator and cluster | Revoking the client, or replacing that validator's key |

A token travels only inside TLS, to a validator whose endorsement the client has checked. To obtain one, a thief needs the client's host or
that validator's TLS key, and either already gives access to the same data.

A second model checked this against the code. The thief can give every answer that a lying validator can, including those that the
manual attributes to a single validator, and it can read payloads until the key is replaced. Replacement also ends the tokens that it
has collected: one for a replaced validator key allows only `GetEpochs` (`EpochAccessTest`).

An expiry would not remove the exposure, and would break two promises. Clients of both releases send tokens without a time, and must keep
working, so validators would have to accept those. Certificates with an expiry would make connectivity, and so ordering, depend on clocks.

## Revocation without a clock

This was examined by reading, and not built. A verifier can reject the old certificate only if it has learned of the rotation, and a thief on its path will not tell it.

| Source of that knowledge | Obstacle |
|---|---|
| The order, as a record or in the epoch proof | It changes what validators derive, so it needs a protocol version. Replacing the validator key already does this, with q approvals |
| A generation in the endorsement, of which each verifier keeps the highest | It protects no client that starts after the theft, or never reaches the true validator. The two sites of a standby pair have separate certificates under one validator key, so a failback or a restored host would be locked out |
| That generation, relayed by other validators | It would work, since an endorsement proves itself. But each new client would have to ask f + 1 validators before its first payload, in both libraries and for peers, and the lock-out remains |

So a fix without clocks or a protocol version is possible in principle, by the last row, and the bug is open. `EpochAccessTest.rejectsACertificateThatARotationHasReplaced` is expected to fail.

**Later: protocol version 5 does not help.** A record in the order would reach validators, but a client learns keys only from epoch proofs, whose encoding clients of 0.4.0 must still parse. An epoch change
that replaces the validator key already has that effect. The last row needs no protocol version, only new messages.

## An attempt, not kept

A prototype numbered the certificates, and each trust manager kept the highest number per validator. The expected failure then passed. It was not kept, for three reasons, all by reading:

- A certificate with a lower number is also what a first site presents at a failback, so every peer that had met the standby would refuse it until restarted.
- The number must be signed by the validator key, in a further extension. A thief presents the old certificate without it, and a verifier that has not met the new one, such as a restarted process or any client of 0.4.0, accepts that.
- A signed list of the replaced keys avoids the first problem only if the standby has no copy of the same `tls.pem`, and leaves the second.

So the test would pass, while the thief could still read the payloads of every new client. Only relaying or ordering the rotation closes that.
