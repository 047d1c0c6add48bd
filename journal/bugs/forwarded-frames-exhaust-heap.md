# Forwarded envelopes retained their messages

**Found by** an independent test. While ordering paused, one lying validator sent messages of `max_unit_bytes` with one small valid envelope each. Both honest validators
exited with `OutOfMemoryError` within a minute.

**Cause.** `ProxyQueue` charged the envelope's size, but the envelope was a slice of the whole message. Items expired only by the count of own units, so a pause, a full disk or a
recovery kept them.

**Fix.** The queue copies each envelope that it accepts, before the signature check, because a waiting task would retain the message too. Items also expire after 5 s.

**Other slices of frames,** by reading the code: headers, keys, signatures and control records are copied when they are decoded. A unit's payload, a pipelined payload
and an early frame are charged as nearly the whole frame. A snapshot chunk is copied. A downloaded block retains its replies, which liars can pad only if the block
itself exceeds `SYNC_REPLY_BYTES`.

**Tests.** `ProxyQueueTest.envelopeDoesNotRetainItsMessage` and `envelopesExpireWithoutOwnUnits`.

**Cost.** One copy and a second parse of each accepted envelope, within the proxy's limit of four units per second.
