# An enrolment's error hid that the key had access

On a host that reached only its own validator, `member enrol` exited with "no block is certified", although the enrolment was final
and the key read every payment. The error came from the check for a revocation, which needs a quorum and runs after the receipt.

Success would be a wrong answer too: the receipt may be years old, and the one reachable validator may hide a revocation. The call
therefore still fails, with a message that begins with the enrolment and its position. A timeout before the receipt says that the
enrolment or revocation may be final and is safe to repeat. The end query no longer claims that no block is certified, only that no
quorum confirms one. `MemberClientTest` has both cases.
