# A plain gateway recognizes its entries by request digests

**Problem.** Two processes that sign an equal payload under one sequence number got the same receipt, so both reported one payment as their own.
Release 0.3.0 had two partial answers: a [freshness proof](bugs/k4-stale-start.md) before the first signature, which doubles the first latency and misses an
envelope in flight, and for `submit` a [durable assignment](bugs/k5-one-position.md) of each entry at a quorum.

**Decision.** In protocol version 4, `submit(payload)` signs 16 random bytes, which the leaf repeats. Any other digest, or none, is `CONFLICT`. It costs 18 bytes
per envelope item and per entry. Both earlier mechanisms remain only for a cluster in version 3.

**Options.** Later decisions give a digest to [a saved instruction](bugs/equal-payloads-under-one-number.md), and to [one that is signed again](bugs/shared-key-stale-epoch.md).

- One digest per `Gateway` object would do, because it assigns each number once. A digest per instruction also separates two copies of a process's memory,
  as far as their random sources differ, for one `SecureRandom` call.
- The routing's `SplittableRandom` is cheaper, but validators see the digests and could then predict the gateway's links.
- A supplied or resumed number gets no digest. The application would have to save it, and existing saved state has none.
- An instruction that was signed in version 3 gets none when it is signed again, because the first envelope may be final. The design matched it by payload alone.
  The code is stricter: a leaf with any digest is another process's.

**Activation.** A gateway used to learn of an epoch from receipts and from response headers. After an activation it gets no receipt, and the headers of its Submit
stream are old. So a `MALFORMED` refusal in the earlier format makes it fetch the proofs at once, on the same connection, without the usual random delay of up to 4 s.

**Freed gaps.** A number below a session's first is a gap unless its receipt precedes the stream. If it cannot, the session's receipt fails the future. Otherwise f + 1
validators must deny the number after each has reported it as closed. A denial from before that report proves nothing, because the number could have become final in between.

**Wrong guesses.**

- That the freshness proof only established ownership. It was also a new gateway's failover: once its first link was late, it asked all links at once. Without it, 9 of the
  17 cases of `SilentLinkTest` missed their 2.5 s. A gateway without a receipt now copies its oldest late envelopes to every ready link. A first attempt also required a late link, and
  left 7 cases at 3,370 ms: a resend to the only link makes that link ready again.
- That ordinals count sequence numbers. `GatewayStart.discover` waited until its timeout for one missing receipt per `open_session` entry. It now counts the closed
  numbers that validators report. The receipt stream had the same assumption: it lowered a saved ordinal above the next sequence number, and could so start at a pruned
  receipt. The reported session count now raises that bound, but never above the saved ordinal.

**Tests.** `SharedKeyTest`, `ActivationTest`, and `GatewayHistoryTest` and `SilentLinkTest` in both versions.
