/**
 * The replicated client registry and duplicate detection, which turn envelopes into entries.
 *
 * <p>A gap is a range of a gateway's open sequence numbers with a final one above it. The gaps of revoked gateways
 * count against their member too. At the limit, all gaps take about 95 MB of heap and 8 MiB of a snapshot.
 *
 * <p>An envelope has request digests exactly if it has a session. An entry keeps its digest also as an expiry or as
 * undeliverable, so the entries alone determine the state of the sessions.
 *
 * <p>A key publication needs the member's next sequence number, and a canonical X25519 key that does not have small
 * order. A directory version selects, for each recipient and for the sender's member, the newest key at that version.
 * That key must be the member's newest, or the one before it unless the newest was published with retire_previous.
 */
@NullMarked
package org.nauset.consensus.ledger;

import org.jspecify.annotations.NullMarked;
