/** Threads and futures on which a blocking call fails instead of deadlocking, for libraries that build on the client. */
@NullMarked
package org.nauset.client.concurrent;

import org.jspecify.annotations.NullMarked;
