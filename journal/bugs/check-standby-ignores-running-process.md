# `check-standby` passed for a standby whose promotion then failed

**Found by** an independent test. Both configuration files had a new storage setting, and the observer had not been restarted.

**Cause.** The check read both files, but the running process compared `validator.toml` with the settings that it had read at its start.

**Fix.** A promotion reads `observer.toml` again, and the process keeps those settings after a demotion.

**Test.** `checks/observer/promotion.py` changes a storage setting of the running standby.

**Left.** The check still passes if the file names another data or state directory than the running process has. The promotion then fails, and says to restart the observer.
