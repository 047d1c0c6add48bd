/** Forwarding of the envelopes that exceed the own uplink to proxies, which are peers with spare uplink. */
@NullMarked
package org.nauset.consensus.forwarding;

import org.jspecify.annotations.NullMarked;
