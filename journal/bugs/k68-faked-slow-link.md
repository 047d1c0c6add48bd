# K68: liars faked a slow link

**Found by** reviewers (models), in [catch-up](../catch-up.md) and [backlog fetch](../backlog-fetch.md). A validator that believes its own link to be slow stops requesting what seems to be queued on it.

**Cause.** `BacklogFetch` believed that after two slow replies in succession, even from one liar. For block downloads, `PeerPool` already requires f + 1 sources, so that half of the entry was outdated.

**Fix.** `SlowReplies` requires slow replies from f + 1 different sources, without a fast one between them.

**Test.** `SlowRepliesTest`. The attack itself was not run.

**Cost.** On a link that is really slow, this rule suspends requests after f + 1 replies in place of two. The measured queueing delay still suspends them by itself. `SlowLinkTest` and `BacklogFetchTest` pass unchanged.
