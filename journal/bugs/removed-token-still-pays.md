# A removed bearer token still paid, and read new sealed payments

**Found by** an independent test. A `PUT` whose body ended 43 s after its token's removal became final, and a waiting `GET /v1/inbox` returned a payment that was sent 10 s after it.

**Cause.** The token and the client certificate were checked once, when the headers arrived.

**Fix.** Both are checked again for each part of a body, and before the reply to a `GET`. A `PUT` or `DELETE` that took effect under a valid token still gets its true answer, because 401 would deny that effect.
A deadline for the whole body was not needed: a request without a valid token ends at its next byte, or at the idle timeout.

An independent test showed that a `PUT` which arrived whole under a valid token is still paid if the token is removed while it waits for the cluster or the journal. That stays: its content was fixed and authorized, like that of a pending payment.

**Tests.** `RequestBodyTest.paysNothingForATokenThatIsRemovedBeforeTheBodyEnds` and `answersAPaymentThatPrecededTheRemovalOfItsTokenButNoWaitingQuery`.

**Cost.** One or two further SHA-256 digests of the token per request.
