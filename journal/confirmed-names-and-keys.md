# Confirming names and keys

## Problem

Resolving a name and sealing for a key cannot be undone once the envelope has left. Both used what the sender last knew: [names](bugs/stale-recipient-name.md) of any age, and
[keys](bugs/stale-poll-renews-keys.md) under an expiry that any reply renewed.

## Names

| Option | Result |
|---|---|
| Confirm the epoch before each payment | Not built: a quorum and a block per payment, and it still races with a change |
| Sign the epoch into the entry, and let the ledger refuse a name that has moved | Not built: a new protocol version, and no help for clients of 0.4.0 |
| Never pass a name on | Chosen. It removes the race, and protects old clients too. Members enforce it when they approve, so it needs no protocol version |
| Resolve only under the keys' lease | Chosen too, because release 0.4.0 may already have passed names on |

If a quorum approves such a change with the commands of 0.4.0, a running sender may use the old name until it learns of the epoch, or its lease ends.

## The lease

| Option | Result |
|---|---|
| Any valid reply extends it (0.4.0) | One cut-off validator extends it for ever |
| Only a higher checkpoint does (TypeScript in 0.4.0) | A liar releases one old block every 15 s |
| Compare block time with the wall clock | Not built: a sender with a wrong clock could never seal, or would accept old blocks |
| Require some block time per poll, as `ClusterWatcher` does | Not built: at half speed, the age still grows without a bound |
| A block extends it by the block time since the previous one, up to the present | Chosen. It compares only durations, and the age is bounded by construction |

Block time jumps after a pause. If the confirmed block precedes such a jump, a liar can use it once, within the lease, which doubles the bound to 40 s.

The lease starts with a block that did not exist at the request. [The first design](sealing.md#learning-of-keys) gave that up to save a second, and took the directories of a quorum. That was wrong: of the
q validators that signed a checkpoint, the sender's quorum may include only one honest one, which need not have combined the shares yet.

## What no sender can prevent

A retirement can become final after the sender's last message from the cluster, and before its ciphertext leaves. The sender sees the same messages in that run as in one without a retirement, so it
seals in both or never. The lease bounds that interval, and the ledger makes the payment undeliverable.
