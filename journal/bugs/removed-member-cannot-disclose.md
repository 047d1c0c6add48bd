# A removed member could not disclose an entry, and its reader was unready

**Found by** two independent tests.

**How it showed.** After its removal, a member could still read its inbox, but `inbox disclose --position` failed with `REVOKED`, and its HTTP reader answered `/readyz` with 503.

**Cause.** A disclosure used `FindReceipt` and `ReadEntries`, and readiness used `GetStatus`. A removed member gets none of them.

**Fix.** `FindEntry` returns one entry's receipt and payload, and replaces both calls in a disclosure. A removed member's reader gets it for the earlier entries of which that member is a party, under the inbox's access check.
Such a reader is ready while a validator answers `GetInboxHead`.

**Rejected.** Taking the payload from `ReadInbox`, which lacks the entries that the member has sent, and is not indexed by position.

**Still open.** The HTTP reader reports the inbox's end as 503 with `REVOKED` in the message, without the last watermark. `inbox tail --watermarks` prints that watermark.

**Tests.** `InboxStreamTest.givesARemovedMemberOnlyTheEntriesThatItHasSentOrReceived`, `DisclosureTest.ignoresAValidatorThatAltersThePayload` and `ReaderServiceTest.removedMemberIsReadyWhileAValidatorServesItsInbox`.

**Cost.** Disclosing by position needs a validator or observer that is newer than release 0.4.0, and has the entry.
