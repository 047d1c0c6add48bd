# The journal's password reached the log

**Found by** an independent tester (a model).

**How it showed.** With a password and no database name in `--journal-url`, the whole URL was in the output.

**Cause.** The PostgreSQL driver logs a URL that it cannot parse. Three more paths were found by reading: it logs every URL at a fine level, the server
quotes a password that a wrong separator has joined to a user or database name, and the argument parser quotes the value of a misspelled option.

**Fix.** `PostgresUrl` removes `password` and `sslpassword` before the driver sees the URL, and passes them as properties. It refuses `USER:PASSWORD@HOST`
and a misplaced password without quoting them. Usage errors redact both forms. Turning off the driver's logger would have changed the logging of an
application that embeds the gateway, and left the other paths.

**Test.** `PostgresUrlTest` and `BadInputTest.quotesNoPasswordOfAnUnexpectedArgument`.
