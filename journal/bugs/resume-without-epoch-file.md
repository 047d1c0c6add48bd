# A Java gateway without a current epoch file could not resume a saved payment

**Found by** an independent test.

**Symptom.** With an open instruction that had recipients, the gateway closed at once; with one above the genesis's size limit, `Gateway.open` threw `MALFORMED`. Every restart failed again.

**Cause.** The format and the limits came from the last known epoch, before any validator had answered.

**Fix.** Limits and versions only rise, so the known epoch suffices to accept an instruction. `InstructionChecker` refuses one only after a quorum has confirmed the epoch, in `open` and in every `submit` method.
Without a quorum the error is `UNAVAILABLE`, and names `epoch_file`. Recipients under protocol version 3 are refused there too, and no longer close the gateway. A resumed instruction that fits only the framing from
before an activation is cancelled unless it is final. TypeScript's `Gateway.open` already asks a quorum first.

Holding such an instruction in the driver would not block, but it could not report an instruction that is really too large, except by cancelling it.

**Test.** `InstructionCheckerTest`, `ActivationTest.resumesAnInstructionWithRecipientsWithoutAnEpochFile` and `refusesRecipientsWithoutClosingOnceTheEarlierVersionIsConfirmed`.

**Cost.** The refusal of an oversized payload waits for a new block: always under a supplied number, and otherwise only without a valid [lease](../confirmed-names-and-keys.md). A payload that no epoch could permit is refused at once.
