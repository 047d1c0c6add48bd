# An exception in a scrape stopped the validator

**Found by.** A reviewer (a model), by reading. No gauge is known to throw.

**How it showed.** In a test, the exception reached the handler of uncaught exceptions, and the request got no response.

**Cause.** `MonitoringServer` formatted the metrics on a thread whose failures end the process.

**Fix.** The scrape gets status 500, and the cause is logged at most once a minute.

**Test.** `MonitoringServerTest.failedScrapeIsAnErrorResponse`, which failed without the fix.

**Cost.** None.
