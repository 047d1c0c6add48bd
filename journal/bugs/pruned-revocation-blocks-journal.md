# A receipt that had counted as pruned stopped the journal for ever

**Found by** an independent tester (a model) of the clients, on real processes. It was never released.

**Symptom.** A pending key got 410, because its gateway key was revoked and three validators had pruned. After the fourth returned with the
receipt, every session ended with a duplicate primary key.

**Cause.** The key's row had become an outcome without a receipt, so the receipt counted as foreign, and was inserted under the same number.

**Fix.** Such a receipt fills its key's row if it matches, and otherwise replaces the row. That also covers the
[skip](pruned-pending-receipt.md) of a number whose ordinal is above the discovered one.

**Test.** `StaleJournalContract.keyGetsItsReceiptIfAValidatorServesItAfterAPrunedRevocation`.

**Cost.** One query per 256 foreign receipts.
