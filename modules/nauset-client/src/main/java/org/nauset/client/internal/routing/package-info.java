/**
 * A gateway's choice of validators, its use of their credit, and its resends. docs/flow-control.md has the rules that
 * every client needs. The following refinements shorten failovers, and keep thousands of gateways from slowing a
 * cluster that is already slow.
 *
 * <p>A late envelope is resent once a later one has overtaken it, otherwise within a budget of the receipts, and
 * otherwise only as a small probe. A stall of the whole cluster restarts every timeout.
 *
 * <p>A search for a new primary alternates between near and distant links, because neighbors fail together. A link gets
 * few envelopes until it has included one, which the block's timestamp shows. A link that has lost a copy, or whose
 * receipt stream lags, is avoided for longer each time. A nearer link is tried periodically with one envelope, so the
 * gateway returns home.
 *
 * <p>A busy gateway gives each near link one unit before it fills any. As blocks fill, it collects instructions and
 * stays on a link for longer, so that validators can merge its envelopes. Handshakes are rationed by the number of open
 * envelopes. An idle gateway polls its links to learn of new epochs and of missing receipts.
 */
@NullMarked
package org.nauset.client.internal.routing;

import org.jspecify.annotations.NullMarked;
