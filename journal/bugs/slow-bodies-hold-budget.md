# Slow request bodies could hold the HTTP gateway's whole body budget

**Found by** a developer (a model), by reading the fix of [bodies-exhaust-heap](bodies-exhaust-heap.md).

**How it showed.** A body reserves its declared length at its first byte. A few hundred callers with a valid token that then sent a byte now and then made every other `PUT` get 429.

**Cause.** Only the idle timeout ended a reservation, and each byte renewed it.

**Fix.** `BodyBudget` gives each incomplete body a due time: 1 s, plus 10 s times the fraction that has arrived. A request that lacks memory evicts overdue bodies, which get 429 at their next chunk. So no body
holds contended memory for over 11 s, and holding the budget costs its size in traffic every 11 s. Without contention, a slow body still completes.

| Rejected without building | Reason |
|---|---|
| Reserve only the received bytes | Many concurrent bodies then fill the budget half-way, and none completes. A body that lacks its last byte holds as much |
| A timeout for every body | It refuses slow callers while memory is free |
| Evict the oldest body at once | In an overload, every body is evicted before it completes |

**Cost.** A lock and a tree update per chunk. While the budget is exhausted, a body that needs over 11 s may never be accepted.

**Test.** `RequestBodyTest.slowBodyLosesItsMemoryToAnotherRequest` failed without the eviction.
