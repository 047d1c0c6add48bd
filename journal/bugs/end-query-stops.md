# The query for the end of the order failed although a quorum ran

**Found by.** An independent reviewer (a model) of the history check, by reading.

**Symptom.** Beside one faulty validator of four, a single failed status call made `findEndPosition()` fail, at once or after 30 s. With validators of earlier
releases, the query of one gateway delayed every other gateway of its context by up to 10 s.

**Cause.** `EndPositionQuery` never asked a failed validator again. `SharedEndQuery` had one thread.

**Fix.** A failed validator gets a new connection after 125 ms to 1 s. The query gives up early only when more than f have each failed four times in a row. A shared query that
has run for 2 s no longer delays the next, and any result answers all earlier calls.

**Test.** `CurrentAnswerTest.asksAValidatorAgainThatHasFailedOnce`, which failed without the fix, and `SharedEndQueryTest`, whose first query never ends.

**Cost.** Without a quorum the error takes about 1 s longer. A context runs up to five queries at once.
