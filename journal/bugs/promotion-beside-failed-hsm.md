# A promotion did not complete beside a first site that could not sign

**Found by** an independent test. The first site had lost its HSM and kept running. `observer promote --force` timed out after 150 s, and the member signed at neither site.

**Cause.** Only a recovering or observing process yielded its connections. The silent first site took each one back at once, so the standby never kept q for its three passes.

**Fix.** A validator that has stopped signing waits 32 s before it redials. Its peers still dial it. A first attempt gave it the recovering process's gradual
backoff; the two then took turns, and the promotion needed 75 s. A second one delayed only after a short-lived connection and a completed start, and failed beside a first site with a full disk.

**Test.** The last step of `checks/observer/promotion.py`, whose first site has a full disk.
