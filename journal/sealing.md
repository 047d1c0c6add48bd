# Sealed payloads

## Problem

Every member could read all other members' payments. Encrypting for the recipients adds a new risk: a sender who makes the payee and the settlement agent
read different payments from one entry. The standard load is 40,000 instructions per second, so a public-key operation per payment is also too expensive.

## Options

[A later decision](bugs/disclosure-opens-other-payments.md) gives each payment its own key block by default.

| Option | Numbers | Result |
|---|---|---|
| HPKE of the payload per party | About 170 µs per party and payment, from the key block's time below; the payload once per party | Rejected: no party can check another's copy |
| One content key, wrapped per party with random ephemeral keys | As the chosen one, with a cheaper first opening | Rejected: a sender can wrap two keys, and AES-GCM does not commit to its key |
| One seed that also derives the ephemeral keys; each party recomputes all slots | 28 + 80 bytes per party. Two parties: 1.3 to 1.8 µs to seal, 1.1 to 1.3 µs to open; 340 to 390 and 470 to 500 µs for a new key block | Chosen |
| A 32-byte reference to an earlier key block | Saves 128 bytes, or 5 MB/s per validator (calculated) | Rejected: the first entry can be pruned or precede a reader's start, so one party could accept what another cannot. The ledger would have to track 567,000 key blocks |

The design's prototype measured 370 to 590 µs to seal and 700 to 790 µs to open a new key block, and estimated under 10 µs for a reused one. It accepted none of 1,280 single-bit changes of a key block,
two seeds, a random ephemeral key or another context. `SealingTest` and the vectors keep those cases. The vectors come from a separate Python implementation on OpenSSL's primitives, which reproduces
RFC 9180's first ciphertext; Java and TypeScript matched them at the first run. A cold cache costs a bank 4.5 core-seconds for 9,000 key blocks (calculated from the times above).

## Nonces

The design drew each nonce from `SecureRandom`. The JDK's default generator has a process-wide lock, and a generator per gateway would repeat its output after the restore of a memory
snapshot, under a content key that is restored too. The nonce is therefore the first 12 bytes of SHA-256 over a random secret of the key block, a counter and the plaintext. It needs no lock, and
a restored process repeats a nonce only for the same plaintext. Sealing 32,000 bytes takes 32 to 37 µs, against 8 to 11 µs for opening, which has no such hash. The other generators were not timed.

## Learning of keys

[A later decision](confirmed-names-and-keys.md) replaces the first fetch and the expiry of this section.

A sender must not seal for a retired key, because the thief reads even an undeliverable ciphertext.

| Option | Result |
|---|---|
| Fetch before sealing if no checkpoint is recent | Not built. At the standard load the least busy gateways send 0.46 per second, so a tenth of their payments would wait for a connection (calculated) |
| Every process polls every 5 s | 28 TLS handshakes per second and validator for 9,000 processes (calculated), which is needless while receipts arrive |
| Compare each verified checkpoint's digest, and poll only while idle | Chosen |

The first version had three faults, which a second reading found:

- The first fetch trusted one validator, which could give each new process the keys from before a retirement.
- Any newer checkpoint suppressed the poll, also an old one that a reader was replaying. Now only a process that has also sealed in the interval skips it.
- `--retire-previous` published a staged key from the stolen keyring. It now needs `--public-key` if there is one.

The first repair waited for a new block, as a refusal does. On four idle validators that made the HTTP gateway's first sealed payment take 1,233 ms, against a median of 151 ms, sealed or not.
It now takes a quorum's directory replies, and 220 to 321 ms in three starts. Their medians over 15 payments were 197 to 205 ms sealed and 153 to 196 ms public, on a busy machine; that difference is unexplained.
A refusal still waits for a block: otherwise a payment right after `publish-key` could get a 400, which no caller repeats.

`publish-key` first waited for the validator's acceptance, which is only reported on request. It timed out on every real cluster, because it was landed before its tests. It now relies on the directory alone.

## The durable gateway

It seals on the caller's thread, so the journal's single thread does no cryptography and stores only ciphertext, recipients and the directory version. If it cannot seal at once, the request
goes to the journal without a ciphertext, and only an unknown key leads to a fetch or a refusal. A pending row cannot be sealed again, so a retirement makes it undeliverable.

## Limits that remain

- After a key's loss, an entry with an invalid key block stays `key_unavailable`, because no seed exists that proves it invalid. The operator skips it on another party's word.
- A disclosure opens the whole key block. A content key per payment would be finer, but would need a commitment in every payload.
- A member can publish another member's public key, since no proof of possession is required. It gives away only its own inbox. ([The review](review-sealing.md) found and removed one further effect.)
