/**
 * The durable gateway as a deterministic state machine, without threads, clocks, SQL or sockets. G1 to G9 name the rules of
 * docs/durable-gateway.md.
 */
@NullMarked
package org.nauset.gateway.internal.session;

import org.jspecify.annotations.NullMarked;
