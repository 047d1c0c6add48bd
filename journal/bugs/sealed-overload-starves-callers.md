# An overload of sealed payments got no 429, and starved the probes

**Found by** an independent test of the unreleased 0.5.0, with 12,000 connections to a gateway on four cores.

**How it showed.** Some `PUT`s and `/readyz` got no answer for 13 to 32 s, and no request was refused.

**Cause.** Since each payment has its own key block, sealing takes up to 1 ms. It ran on the server's threads, before any limit, so the backlog waited in socket buffers.

**Fix.** The HTTP gateway seals on a pool of one thread less than its processors. A request that has waited there for 500 ms gets 429. `DurableGateway` still seals on its caller's thread, which keeps the order of the calls.

**Cost.** One more change of thread per sealed payment. In such an overload, the retry of a known sealed key can get 429 too; a `GET` does not.

**Test.** `InstructionResourceTest.sealingBacklogRefusesOnlySealedPayments`.
