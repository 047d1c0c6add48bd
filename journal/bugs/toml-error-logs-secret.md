# A TOML syntax error copied secrets into the log

**Found by** an independent test. An S3 secret without quotes, or a key file that was named in place of a configuration, appeared in the error message.

**Cause.** `ConfigFile` passed on the parser's message, which quotes the offending text.

**Fix.** The message keeps the position and what was expected, without that text.

**Test.** `ConfigFileTest.quotesNoSecretInASyntaxError`.
