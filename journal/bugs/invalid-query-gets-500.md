# An invalid percent-encoding in a query got status 500

**Found by** an independent test. The manual's caller repeats every status from 500 on, so it never ended.

**Cause.** The server library's exception escaped from `QueryParameters`.

**Fix.** It becomes status 400, in the gateway and the reader.

**Test.** A case among the invalid requests of `ReaderServiceTest`.
