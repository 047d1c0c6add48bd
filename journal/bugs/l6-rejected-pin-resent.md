# Restarts resend a rejected PIN until the token locks

**Found by.** An independent test, which compared the code with PKCS#11.

**How it showed.** Four starts made four failed `C_Login` calls. The units restart after 2 s without a limit, and a token need not report `CKF_USER_PIN_FINAL_TRY`.

**Cause.** The rejection was remembered only in memory.

**Fix.** `RejectedPinRecord` keeps a hash of the rejected PIN in a private file, in `$STATE_DIRECTORY` or beside the PIN. systemd sets that variable for the installed units already, and the chart now does.

**Rejected.** An exit code with `RestartPreventExitStatus`, and a process that waits for a new PIN: Kubernetes restarts both. The PIN file's modification time in place of a hash: a credential that is copied at each start has a new one.

**Cost.** If the token's PIN is later set to the rejected one, the operator deletes the file that the error names. Without any writable directory, only a warning is possible.

**Test.** `Pkcs11HsmTest.sendsNoRejectedPinAfterARestart` and `recordsARejectedPinInTheStateDirectory`.

## Later: no writable directory

**Fix.** If the token sets `CKF_USER_PIN_COUNT_LOW`, and no record could have been written, a PIN that this process has not used successfully is not sent. The token is then the durable record.
Refusing every start without a writable directory was rejected, because it would stop working installations.

**Cost.** In such an installation, another application's wrong PIN blocks a start until someone logs in or sets `STATE_DIRECTORY`. A token need not set the flag, and then the bug remains.

**Test.** `sendsNoRejectedPinAfterARestartWithoutAWritableDirectory` failed without the fix.

**A suspicion that was wrong.** The chart's `STATE_DIRECTORY`, `/var/lib/nauset/epochs`, was taken for the epoch key directory. It is that volume's root, and the key directory is its subdirectory `epochs`.
