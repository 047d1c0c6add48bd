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
