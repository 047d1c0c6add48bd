# Sequence gaps

## Problem

The ledger remembers each gateway's final sequence numbers above its lowest open one. The window bounded that per gateway,
but a member may register 16,384 gateways. With alternating numbers in every window, one member would take 256 MB of heap
as bitmaps and 4 GB of a snapshot as runs, which exceeds a snapshot's limit of 2 GiB and stops the cluster. These figures
are calculated, not measured.

## Options

| Option | Result |
|---|---|
| Limit a member's final numbers above a gap | Rejected. Two gateways that each leave one gap would use up a limit that fits a snapshot. |
| Limit runs, and keep the bitmaps | Rejected. One run can take 16 KiB as a bitmap, so the heap stays unbounded by the limit. |
| Limit runs, and store runs in a sorted array | Rejected. An insertion moves the whole array, on the consensus thread. |
| Limit runs, and store runs in a tree (kept) | Heap, snapshot size and snapshot time are all proportional to the limit. |

All members together may have 2^20 gaps: about 95 MB of heap at an estimated 90 bytes each, and 8 MiB of a snapshot. The
count follows from the certified entries alone, so it is the same after execution, replay and a snapshot (`GapLimitTest`).
An instruction that would exceed it is skipped as `BEYOND_WINDOW`, which clients already retry.

## Weakness

A revoked gateway's gaps stay, because they answer whether its instructions became final. One gateway may therefore use only
a quarter of its member's limit.
