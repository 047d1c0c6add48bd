# Journal

Each entry records one design decision: the problem, every option with its numbers, the failures and the wrong guesses. An entry
describes the code of its time, and is never shortened. The [manual](../docs/architecture.md) describes the present.

**Current** means that no later entry replaces the decision; thresholds and class names may still have changed. [`bugs/`](bugs) has one
entry per defect, with its cause and its test. When you add an entry, list it here, and mark those that it replaces.

## Ordering and units

| Entry | Subject | Status |
|---|---|---|
| [core-structure](core-structure.md) | How the deterministic core reaches time, threads, peers and disk | Current |
| [vote-splitting](vote-splitting.md) | A first tier of head candidates against split votes | Its parent choice is replaced by [unit-relays](unit-relays.md) |
| [round-pacing](round-pacing.md) | What shortens finality, and what does not | Current |
| [batch-limit](batch-limit.md) | A bound on what one block takes from each creator | Current |
| [block-time](block-time.md) | Keeping block time near the correct clocks | Current |
| [instruction-expiry](instruction-expiry.md) | Deadlines that hold while the cluster is down | Current |
| [sequence-gaps](sequence-gaps.md) | A bound on each member's open sequence numbers | Current |
| [duplicate-skipping](duplicate-skipping.md) | Omitting an envelope that an ancestor already has | Current |
| [signature-verification](signature-verification.md) | Sharing the checks of gateway signatures | Current |
| [cryptography](cryptography.md) | The choice and the cost of each primitive | Current |
| [ledger-version-4](ledger-version-4.md) | Sessions, inboxes and the key directory in the replicated state | Current |
| [version-4-formats](version-4-formats.md) | The encodings of protocol version 4 | Current |
| [version-5](version-5.md) | What protocol version 5 changes besides staging, and its activation beside release 0.4.0 | Current |
| [supported-versions](supported-versions.md) | Which protocol versions a release runs | Current |

## Floods, withholding and forks

| Entry | Subject | Status |
|---|---|---|
| [flooding](flooding.md) | Limits on what a flooder can cost | Current; continued by [flood-pacing](flood-pacing.md) |
| [flood-pacing](flood-pacing.md) | Rounds do not outrun the signature checks | Current; continued by [acknowledged-parents](acknowledged-parents.md) |
| [acknowledged-parents](acknowledged-parents.md) | A large unit is linked only once a quorum holds it | Its rules for heavy units are replaced by [ordinary-units](ordinary-units.md) |
| [link-budget](link-budget.md) | A budget for linking unacknowledged units, which failed on hosts | Replaced by [ordinary-units](ordinary-units.md) |
| [ordinary-units](ordinary-units.md) | Which units are heavy, and their pacer | Protocol version 4 only; its rule for suspected creators is narrowed by [pipelined-payloads](pipelined-payloads.md) |
| [staged-payloads](staged-payloads.md) | Payloads that a quorum confirms before their units, on demand | Current |
| [unit-relays](unit-relays.md) | Subscriptions for withheld units | Current; narrowed by [withholding-reports](withholding-reports.md) |
| [withholding-reports](withholding-reports.md) | Creators that withhold from most validators are not linked | Current |
| [backlog-fetch](backlog-fetch.md) | Fetching many rounds from one peer | Current |
| [withheld-shares](withheld-shares.md) | Rounds do not outrun a validator whose shares are needed | Current |
| [slow-links](slow-links.md) | Telling a lost message from a queued one | Current |
| [forwarding](forwarding.md) | A busy validator sends its excess to proxies | Current; when it begins, its timeouts and its allowances are replaced by [forwarding-under-faults](forwarding-under-faults.md) |
| [forwarding-under-faults](forwarding-under-faults.md) | Forwarding only on a full uplink, and what liars can do as proxies and senders | Current |
| [pipelined-payloads](pipelined-payloads.md) | A payload leaves one round before its header, at the uplink's rate | Current |
| [fork-alerts](fork-alerts.md) | Alerts with a threshold signature | An alert for every fork is replaced by [fork-onset](fork-onset.md) |
| [fork-onset](fork-onset.md) | A quota of variants, and alerts on demand | Current |

## Recovery and catch-up

| Entry | Subject | Status |
|---|---|---|
| [second-instance](second-instance.md) | Two processes with one validator's keys | Current |
| [conflicting-chains](conflicting-chains.md) | Stopping when the stored history differs from the certified one | Current |
| [catch-up](catch-up.md) | When to decide blocks, and when to download them | Current; continued by [high-load-catch-up](high-load-catch-up.md) |
| [high-load-catch-up](high-load-catch-up.md) | Rejoining near the capacity | Current |
| [suspended-rounds](suspended-rounds.md) | A validator that is too slow for the rounds follows by blocks | Current |
| [snapshot-leases](snapshot-leases.md) | Keeping a snapshot while a peer downloads it | Current |
| [snapshot-sources](snapshot-sources.md) | Downloading a snapshot from several peers at once | Current |
| [skipped-blocks](skipped-blocks.md) | No block is lost when a snapshot skips it | Current |
| [backfill](backfill.md) | Fetching old blocks, and when a disk may be replaced | Current |
| [waits](waits.md) | What ends each wait of the core | Current |
| [startup](startup.md) | The time of a restart | Current |

## Epochs, keys and observers

| Entry | Subject | Status |
|---|---|---|
| [epochs](epochs.md) | Changing the committee | Current |
| [resharing](resharing.md) | New shares of the same checkpoint key | Current |
| [epoch-waits](epoch-waits.md) | What ends each wait of a change | Current |
| [following-epochs](following-epochs.md) | How peers and clients learn of new keys | Current |
| [key-ceremony](key-ceremony.md) | Creating a cluster without a dealer | Current |
| [hsm](hsm.md) | Keys behind PKCS#11 | Current |
| [observer](observer.md) | Nodes that do not vote, and a standby's promotion | Current |

## Storage

| Entry | Subject | Status |
|---|---|---|
| [storage-layout](storage-layout.md) | One segmented log, and its sync point | Its archive and repair are replaced by [archive-and-repair](archive-and-repair.md) |
| [archive-and-repair](archive-and-repair.md) | Block files, one repair for all damage, and the scrub | Current |
| [archive-latency](archive-latency.md) | What the archive costs in latency | Current |
| [long-history](long-history.md) | Costs that must not grow with the history | Current |
| [idle-log](idle-log.md) | The growth of an idle cluster's log | Current |
| [object-storage](object-storage.md) | The archive in an S3 bucket | Current, but its checks are replaced by [object-verification](object-verification.md) |
| [object-verification](object-verification.md) | Which objects a validator claims, and how it tells a failed object from a failed store | Current |

## Overload and gateway routing

| Entry | Subject | Status |
|---|---|---|
| [credit](credit.md) | Validators grant credit, and gateways sign only against it | Current |
| [acceptance-ahead-of-credit](acceptance-ahead-of-credit.md) | What `submit` and the durable gateway accept under overload | Current |
| [batch-interval](batch-interval.md) | Batching and longer rounds while CPU time is short | Current |
| [overload-control](overload-control.md) | A validator's queue, and its division among members | Its unit sizing is replaced by [unit-budget](unit-budget.md), and its signal to gateways by [credit](credit.md) |
| [budget-floor](budget-floor.md) | A floor under the unit budget | Replaced by [unit-budget](unit-budget.md) |
| [unit-budget](unit-budget.md) | One unit budget, from local work | Current |
| [load-shedding](load-shedding.md) | The slowest validators leave checks and gateways to the others | Current |
| [overload-onset](overload-onset.md) | The first seconds of an overload | Mostly replaced by [credit](credit.md) |
| [load-balancing](load-balancing.md) | Spreading a busy gateway's load | Mostly replaced by [credit](credit.md) |
| [api-fairness](api-fairness.md) | Sharing connections, memory and CPU time among clients | Current |
| [client-failover](client-failover.md) | The first failover rules | Replaced by [gateway-routing](gateway-routing.md) |
| [regional-failover](regional-failover.md) | Failover when all near validators fail | Replaced by [gateway-routing](gateway-routing.md) |
| [hedged-failover](hedged-failover.md) | Staggered copies at a fault's onset, and reports of the active validators | Current |
| [typescript-failover](typescript-failover.md) | The TypeScript gateway's failover at a fault's onset | Current |
| [gateway-routing](gateway-routing.md) | Failover for a gateway that shares no knowledge | Its limits and windows are replaced by [credit](credit.md), and its second copies and timeout cap by [hedged-failover](hedged-failover.md) |
| [client-throughput](client-throughput.md) | The rate of one gateway | Current |

## Clients and readers

| Entry | Subject | Status |
|---|---|---|
| [quorum-query](quorum-query.md) | One rule for all queries, in which silence is no evidence | Current |
| [gateway-start](gateway-start.md) | Which receipts belong to an earlier process | Current; continued by [client-request-digests](client-request-digests.md) |
| [client-request-digests](client-request-digests.md) | A gateway recognizes its entries by request digests | Current |
| [submit-command](submit-command.md) | Two `submit` processes with one key | Current |
| [receipt-delivery](receipt-delivery.md) | Streams of receipts and entries | Current |
| [reader-failover](reader-failover.md) | How a reader changes its source | Current |
| [sealing](sealing.md) | Payloads that only their parties can read | Current |
| [confirmed-names-and-keys](confirmed-names-and-keys.md) | When a sender may resolve a name or seal for a key |
| [inboxes](inboxes.md) | Serving and reading one member's entries | Current |
| [http-overload](http-overload.md) | The HTTP gateway under overload | Current |
| [http-reader](http-reader.md) | Pages at any cursor, over HTTP | Current |
| [kafka-connector](kafka-connector.md) | Copying the order to Kafka exactly once | Current |
| [typescript-client](typescript-client.md) | Failover, credit and sealing in the second client | Current |
| [second-client-and-audit](second-client-and-audit.md) | The second client, the audit and the release archive | Current |
| [client-shading](client-shading.md) | The library beside an application's dependencies | Current |
| [egress-proxy](egress-proxy.md) | One proxy for all validators | Current |

## The durable gateway

| Entry | Subject | Status |
|---|---|---|
| [durable-gateway](durable-gateway.md) | The first journal and its cancellation fence | Mostly replaced by [gateway-sessions](gateway-sessions.md) and [gateway-journal-format-3](gateway-journal-format-3.md) |
| [gateway-sessions](gateway-sessions.md) | Sessions in the ledger, and their model | Current |
| [gateway-journal-format-4](gateway-journal-format-4.md) | Rows that know which entries precede them, and pruned ranges that are requested again |
| [session-channel](session-channel.md) | The gateway's access to the cluster | Current |
| [gateway-journal-format-3](gateway-journal-format-3.md) | A journal that checks every read | Current |
| [gateway-journal-rate](gateway-journal-rate.md) | The rate of the journal | Current |
| [http-credentials](http-credentials.md) | Client certificates and token rotation | Current |

## Speed and the runtime

| Entry | Subject | Status |
|---|---|---|
| [peer-transport](peer-transport.md) | Flushes and wake-ups between validators | Current |
| [tls-provider](tls-provider.md) | BoringSSL in place of the JDK's TLS | Current |
| [jvm-settings](jvm-settings.md) | The collector, the heap and the compiler | Current |
| [process-isolation](process-isolation.md) | Stalls and limits outside the protocol | Current |
| [allocation](allocation.md) | Allocation per entry and per unit | Current; continued by [entry-runs](entry-runs.md) |
| [entry-runs](entry-runs.md) | No object per instruction | Current |
| [high-load-batching](high-load-batching.md) | Trading latency for capacity | Current |
| [round-cost](round-cost.md) | The CPU time of a round | Current |
| [round-latency](round-latency.md) | The latency of a round on busy hosts | Current |
| [fault-free-tail](fault-free-tail.md) | The latency tail without lies | Current |
| [fault-onset-on-hosts](fault-onset-on-hosts.md) | Pauses, priorities and pacing when lies begin | Current |
| [interfaces](interfaces.md) | The speed of each command and library | Current |
| [image-and-chart](image-and-chart.md) | The container image and the Helm chart | Current |

## Test methods

| Entry | Subject | Status |
|---|---|---|
| [link-emulation](link-emulation.md) | Wide-area links on one machine | Current |
| [one-machine-runs](one-machine-runs.md) | 64 validators on one machine | Current |
| [independent-load](independent-load.md) | Measuring 9,000 independent gateways | Current |
| [history-checking](history-checking.md) | Checking a run on many hosts by digests | Current |
| [promise-check](promise-check.md) | A checker that shares no code with the product | Current |
| [end-to-end-check](end-to-end-check.md) | All services under overlapping faults, and the promises that it checks | Current |
| [ci-time](ci-time.md) | The duration of continuous integration | Current |

## Measurements and reviews

These record results, and decide nothing that a later entry could replace. The reviews are model-labelled.

| Entry | Subject |
|---|---|
| [host-runs-0.5.0](host-runs-0.5.0.md) | Release 0.5.0 on 64 hosts: every run, its causes, and what stands in the way |
| [host-runs-0.4.0](host-runs-0.4.0.md) | Release 0.4.0 on 64 hosts |
| [where-the-time-goes](where-the-time-goes.md) | Release 0.4.0 on 64 hosts: its phases, its limit, and five causes of late receipts |
| [separate-payloads](separate-payloads.md) | The cost of availability certificates on 64 hosts, and silent censors |
| [component-measurements](component-measurements.md) | The HSM, the observer, object storage, the ceremony and the deployment files |
| [figures-of-earlier-builds](figures-of-earlier-builds.md) | Figures that the manual once had |
| [performance-0.1.0](performance-0.1.0.md) | The figures of release 0.1.0 |
| [baseline](baseline.md) | The first complete build |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes of release 0.3.0 cost |
| [simulation-findings](simulation-findings.md) | What the simulator found |
| [test-findings](test-findings.md) | What scripted tests, a review and fuzzing found |
| [release-defects](release-defects.md) | Whether the tests find the defects of release 0.1.0 |
| [contradictions-0.5.0](contradictions-0.5.0.md) | Where the documents disagreed, and each resolution |
| [design-review](design-review.md) | A review for duplicated logic and outdated documents |
| [library-assumptions](library-assumptions.md) | The code's assumptions, compared with the libraries' sources |
| [library-assumptions-0.4.0](library-assumptions-0.4.0.md) | The same for databases, PKCS#11, HPKE, S3 and Kafka Connect |
| [history-check](history-check.md) | A check of the archive, repair and backfill |
| [earlier-reproductions](earlier-reproductions.md) | The reproductions of earlier releases' bugs, on release 0.4.0 |
| [reproductions-0.5.0](reproductions-0.5.0.md) | The same and those of 0.4.0, on release 0.5.0 |
| [user-trials](user-trials.md) | Trials of the HTTP gateway and of reconfiguration |
| [manual-trial](manual-trial.md) | A model-run trial of the manual and its runbooks |
| [durable-gateway-review](durable-gateway-review.md) | A review of the durable gateway's sessions |
| [gateway-and-reader-review](gateway-and-reader-review.md) | A test of credit, sealing and the readers |
| [review-acknowledged-parents](review-acknowledged-parents.md) | Reviews of the liveness argument |
| [review-sealing](review-sealing.md) | A review of sealing |
| [inbox-and-acknowledgement-trial](inbox-and-acknowledgement-trial.md) | Both mechanisms across pruning, epochs, recovery and an upgrade |
| [credit-and-pipelining-trial](credit-and-pipelining-trial.md) | Credit, forwarding and pipelined payloads under faults and an upgrade |
| [review-checkers](review-checkers.md) | Whether the fault checkers are still as strict |
| [review-checkers-0.5.0](review-checkers-0.5.0.md) | The same, for the changes after release 0.4.0 |
| [review-limits-0.5.0](review-limits-0.5.0.md) | Which added limits are shown to have no fix, and the tests of the open bugs |
| [unexplained-observations](unexplained-observations.md) | Attempts to explain what release 0.4.0 saw once |
| [review-staged-payloads](review-staged-payloads.md) | Attacks on the first implementation of staged payloads |
| [review-version-5](review-version-5.md) | Checked sessions, final claims, attestations, and whether the changed checks are as strict |
| [attack-scenarios](attack-scenarios.md) | Small simulations of the attacks on latency, and the liars of protocol version 5 |
