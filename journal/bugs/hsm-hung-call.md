# One HSM call that does not return stops all signing

**Found by.** An independent test.

**How it showed.** After one `C_Sign` hung, a gateway answered 202 to every payment while `/readyz` answered 200, and a validator stopped signing and blamed its peers or its disk.

**Cause.** `SessionPool` called the library on the caller's thread, without a timeout. Envelopes are sent in order, and a token's signature is shared, so all later work waited.
A hung call also held the login monitor, or the read lock that `C_Finalize` waits for, and a waiting `C_Finalize` blocked every new call.

**Fix.** Every operation runs on a thread of `CallExecutor`, which its caller abandons after 10 s (60 s before the first success). The result is a `KeyUnavailableException`, which all callers already repeat.
The idle sessions are discarded with it. No lock outlasts an abandoned thread: the login lock passes on, and the restart of the library is skipped. The gateway's `/readyz` fails while an envelope waits for a failed key.

**Rejected.** `C_Finalize` or `C_CloseSession` beside the hung call: PKCS#11 leaves both undefined. Repeating the operation within the same call: the first may still generate a key.

**Cost.** A thread hand-off per HSM operation. An HSM that needs over 10 s for every signature counts as unavailable. A library that reconnects only in `C_Initialize`, and has a call that never returns, needs a restart of the process, which the warning says.

**Test.** `Pkcs11HsmTest.callThatDoesNotReturnBlocksNoOtherCall`, and the gateway's readiness in `checks/security/hsm.py`.

## Later: a hung C_Initialize kept its lock

**Found by** a developer (a model), by reading. The claim above was wrong for the initialization lock: every later call waited for it, and timed out.

**Fix.** That lock passes on like the login lock, as a `CallLock`. Beside an abandoned `C_Initialize`, `CKR_CRYPTOKI_ALREADY_INITIALIZED` counts as a failure, because the library may be half initialized.

**Cost.** Two calls of `C_Initialize` can overlap, which a library need not tolerate. The alternative was a process that never signs again.

**Tests.** The case `C_Initialize` of `callThatDoesNotReturnBlocksNoOtherCall` timed out without the fix. `libraryThatReconnectsOnlyInItsInitializationSignsBesideAHungCall` is an expected failure. A hung `C_Finalize` also needs a restart.
A second copy of the library, by `dlmopen` or from a copied file, would have fresh state. It was not built, because vendors' libraries locate and verify their own files, and none was available for a test.

## An attempt, not kept: restart the library beside the hung call

An experiment with SoftHSM kept a session and a key's handle across `C_Finalize`, as an abandoned call would. Afterwards the same handle named another key. The late `C_DestroyObject` for the old wrapping key succeeded, and **destroyed the current one.**
A call that hangs inside the library cannot be stopped before that, so this would trade a restart for lost shares.

| Other option | Obstacle |
|---|---|
| Exit, so that the supervisor restarts the process | A start needs the HSM. In a real outage, the process would stop serving reads and outcomes, and an application that embeds the library must not exit |
| Initialize beside a `C_Finalize` that has timed out | A slow one is normal in an outage and heals by itself, while the overlap is undefined |
