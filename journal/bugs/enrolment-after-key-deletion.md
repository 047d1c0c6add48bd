# The documented enrolment gave an unusable client once all genesis validator keys were deleted

**Found by** an independent tester (a model) of the operator's tools, on real processes.

**How it showed.** `client init` and `member enrol` succeeded. `submit` then failed with "the certificate is not endorsed", which named no remedy.

**Cause.** The procedure passed `--epochs` only for added members, so the client knew only keys that no validator held.

**Fix.** The procedure always passes it, and the error names `epoch_file` and the export. The manual also said in one place to keep the replaced key.

**Limit.** Such a client still cannot start by itself. It can authenticate nobody, and every call, also for the proofs, needs a token that it must not send to an
unauthenticated server.

**Test.** `ValidatorTrustManagerTest.rejectsAnEndorsementByAnotherKeyOrForAnotherCluster` failed without the new message.

**Cost.** None.
