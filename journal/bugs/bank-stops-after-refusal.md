# One refused payment stopped the example bank

**Found by** an independent test; the other rows by reading.

| How it showed | Fix |
|---|---|
| After a 400 for one order, every `pay` and `receive` failed, and the customer stayed debited | Each order has its own outcome. A 400 on the first attempt refunds |
| An order that was repeated after the gateway's key retention would expire and be refunded, although it had been paid | Only a first attempt's refusal or expiry refunds. Otherwise, and after 409, 410 or 422, the bank's own inbox decides: it has the payment, or a watermark past the deadline. Deadlines are at most a day ahead |
| A payment that could not be answered was retried for each page, and kept `receive` running | It is tried once per run |
| `pay` with a known reference and another amount succeeded, and paid nothing | It fails |
| An `undeliverable` answer was never repeated, so an accepted payment timed out | It is repeated under a new idempotency key |
| A repeated JSON field with deep nesting was accepted or ignored, depending on the version of Python | Messages have at most 512 bytes, and no repeated field |

**Tests.** `checks/reader/payment_examples.py`.

**Cost.** None.
