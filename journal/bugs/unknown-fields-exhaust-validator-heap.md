# A revoked gateway key exhausted any validator's heap

**Found by** an independent tester (a model) of lying validators and clients.

**Symptom.** 30 `GetEpochs` requests of 4 MB, made of nested unknown groups, filled a heap of 3 GiB, and the validator exited.

**Cause.** The limits counted bytes on the wire. Protobuf keeps unknown fields, and a group of two bytes takes a `TreeMap`. A `Submit`
request with a million envelopes of one byte was also parsed before its count was checked.

**Fix.** `MessageParser` counts the fields of every request before it is parsed, refuses groups and keeps no unknown field. A request has at
most 64 fields besides 1,024 envelopes, so its parsed size is about its wire size, which `BufferBudget` charges.

**Rejected.** A limit in bytes per method. It would not bound `Submit`, and with the field count it adds nothing.

**Test.** `RequestParsingTest`. It failed without the fix, and the reproduction passes.

**Cost.** One more pass over the tags of each request, and one more copy. Not measured.
