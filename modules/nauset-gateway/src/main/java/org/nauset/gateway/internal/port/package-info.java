/** What the durable gateway's state machine uses besides its own state: the journal, the cluster and the clocks. */
@NullMarked
package org.nauset.gateway.internal.port;

import org.jspecify.annotations.NullMarked;
