# A stale start took an earlier payment's receipt for its own

**Found by.** The developers (models), by reading, for a validator that hides the history (K4).

**Symptom.** With too low a `nextSequence` and payloads equal to earlier ones, payments that were never made would be `FINAL`.

**Cause.** The gateway believed its first validator's status, and a receipt counted as its own if the number and the payload
matched.

**Fix.** Before it signs the first payload under a number that it has assigned, `HistoryCheck` asks a quorum for the key's entry
count. It takes the (f + 1)-th highest report, which an honest validator has reached, and accepts it once a quorum has reported no
more. That quorum includes an honest signer of every earlier checkpoint. Validators are polled until they agree, and a reply waits
for the proof of any later epoch. A receipt below the result gives `CONFLICT`. Errors, timeouts and stale validators count for
nothing.

**Rejected or failed.** f + 1 validators are too few, because the honest one may lag. The highest report cannot be used
unverified: a liar would turn a new payment into `CONFLICT`. Comparing block time with the gateway's clock would make safety
depend on that clock. A tagged cancellation as a nonce needs no handshake, but uses a sequence number that the application's
journal does not know. Checking at every `open` would also charge applications that never need it. Asking all validators after a
fixed second gave a p99 of at least 30 s and 62,530 refusals; the check now asks the rest only once at most f are silent.

**Test.** `GatewayHistoryTest.reportsEarlierEqualPaymentsAsConflictsWithFFaultyValidators` and
`signsNothingWhileOnlyLiarsAndLaggingValidatorsDenyTheHistory`; both failed without the fix.

**Cost.** A quorum of TLS handshakes at a gateway's first `submit(payload)`, and 0.5 to 1 s more if one of them is silent. In the
model of 9,000 gateways and 64 validators that all restart together, the worst window's p99 rose from under 1 s to 18 s, with
8,570 refusals (at a tenth of the scale); with validators that start too, it is at least 30 s;
nothing remained unfinished in those two. With validators as slow as cold JVMs, another model's run ended with 81,332 unfinished
instructions and a window without any receipt, so the checks may not end at all then. That misses the 3 s. The four cases of
`GatewayRoutingTest` in which all gateways start keep their workload and limits, and are expected to fail; they also run with
supplied numbers, which need no check, and pass. For the other cases, the model's handshakes are free in the first 15 s of its
warm-up, or the initial checks would reach into the measured time. In the lab, only the first 256 gateways assign their numbers. A
first version supplied all numbers in both, which an independent reviewer (a model) found to be weaker than before.
