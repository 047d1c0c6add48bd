/** The rate limit that storage, the peer transport and the client API share. */
@NullMarked
package org.nauset.protocol.rate;

import org.jspecify.annotations.NullMarked;
