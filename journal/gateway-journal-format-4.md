# Journal format 4: a row knows which entries precede it

## Problem

A repair restarted the replay at the first ordinal and kept the pending rows. Every old entry could then decide or abandon a row that was accepted long after it
([1](bugs/repair-drops-reused-key.md), [2](bugs/repair-abandons-pending-keys.md)). For the same reason no receipt could be read twice, so a range that had
[counted as pruned](bugs/archive-outage-refuses-keys.md) was lost for good.

## Decision

Each pending row stores the gateway's next ordinal at its acceptance, and a row with an unknown outcome inherits it. An entry below that ordinal is an earlier use of the key.
An outcome is replaced only by a later entry. Reading any receipt again is then harmless, and the header lists up to 16 pruned ranges to request again.

| Option | Judgement |
|---|---|
| Keep the header's `nextOrdinal` as a bound during a repair | Fails when the header is the damaged part, and trusts a header that is newer than a restored row |
| Use the row's sequence number as the bound; no change of format | An earlier use always has a lower number, but so may the same use, paid by another copy of the journal in a later session. It serves only to answer 410 for rows without an ordinal |
| **An ordinal in each row** | 8 bytes per pending row. Release 0.4.0 cannot read it |
| Rewind the main receipt stream to request a pruned range | Each attempt would need a new session, and would pause the payments of an intact journal |
| **A second channel that only reads** | One search for retained receipts per range and minute, for one key retention |
| Pay a 410 key by itself once it is proven unpaid | Its caller was told to search an archive, and may have paid under another key. Only a repeated `PUT` pays it |

The cancel request moved from the row's content to the sign of its sort value, so [a `DELETE` writes no payload](bugs/cancellations-rewrite-payloads.md).

## Migration

Format 4 has the tables of format 3 and appends fields, so only the header and the pending rows are written again, in the transaction that takes the journal. Rows get the
header's ordinal if the header and the set of rows are intact. `Format3JournalTest` opens dumps of release 0.4.0 for both databases.

**Wrong guess.** The first version also bounded the retention of replayed entries of release 0.3.0 by their block time. An existing test showed that they are deliberately kept for a whole retention,
so they stay, and get the same 422 as other recovered keys whose retention may have ended.
