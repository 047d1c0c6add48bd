# The HTTP reader

## Problem

Outside Java, a bank could receive only by supervising `nauset tail`. HTTP consumers ask for pages at any cursor, but a reader is a stream with
connections to at least ten validators, and the whole order costs 14 MB/s per stream.

## Options

These were compared by argument; only the last was built.

| Option | Why not |
|---|---|
| One reader per request | Every page pays for ten handshakes, and discards what was fetched ahead |
| A reader that is kept for the cursor at which its last page ended | A retry reopens it, and each waiting consumer downloads the whole order |
| One reader that copies everything to a local database | Plaintext on another disk, a retention rule, and a first start that replays all history |
| **Streams with a window in memory, shared by nearby cursors** | Chosen. Memory is bounded by the stream count, and the service has no state to lose |

## What a stateless cursor must not hide

- **The watermark of a shortened page.** The stream's watermark is after all lines that it has read, so it is false for a page that `limit` has cut. Such a page carries the time of the next line.
- **An empty page.** It would be a true statement with the old watermark, but a consumer could not tell an idle cluster from an outage. It is sent only after a read has found that checkpoints
  advance and nothing is missing; otherwise the answer is 503 with the cause.
- **A missing key.** The inbox reader stops its watermark at an undecided entry, but a consumer's next request would open a new reader after it, whose watermark advances. So the next cursor stops there too.
  The page ends there as well, because a consumer would otherwise apply the following payments again with every request.

## Wrong guesses

- A page was returned as soon as it had one line. The tutorial's single request from position 0 then got only the first block. A page now waits up to 1 s for lines that are known to be final.
- A request slightly above a stream's end waited for that stream. If the stream's next line was pruned, a consumer that skipped the gap got 503 for as long as it retried. Found by reading;
  `FeedPoolTest.streamWhoseNextLineIsPrunedDoesNotRefuseAHigherCursor` failed before the fix.

## Stalled bodies

The README still listed [this bug](bugs/stalled-body-logs-exception.md) after its fix. 3,000 requests with four kinds of stalled body, a third with a wrong token and a fifth then closed, were sent to a
gateway and a reader, and left until after the idle timeout. Neither logged a line for them.

## The tutorial's rulebook

Every message names the payer, the payee and the agent, so one set of SQL statements gives all three the same status. A payment is identified by its position, not its reference: with
references, a payer could reuse one for two payees, of whom each would see a first payment while the agent saw a duplicate. A message must be sealed, because otherwise a sender without a published key could
make the payee's answer fail.

## The live inbox at 35,000 a second

`benchmark_readers.py` offered 40,000/s, and its consumer got about 35,000/s with a lag of at most 1 s behind the blocks' times. That rate includes the start of three new `submit` processes, whose pipes
block the load until they are warm. On seven cores of a loaded machine, the load was 8 to 12 s behind its schedule after its first 2 s, and ended 13 to 20 s late, while the reader replayed the inbox at 58,000
and 69,000/s. So the load is the likely limit of that figure too, but no run on idle cores has shown that. **A wrong guess:** that the consumer's thread starves the producer's of Python's interpreter lock. A
switch interval of 0.2 ms instead of 5 ms changed nothing beyond the noise, in one run each. The benchmark needs a warm-up of its submitters.
