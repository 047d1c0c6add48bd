/** Implements the state machine's cluster port with the client library. */
@NullMarked
package org.nauset.gateway.internal.cluster;

import org.jspecify.annotations.NullMarked;
