/** Authenticated connections to validators. Like every internal package, it is not part of the client API. */
@NullMarked
package org.nauset.client.internal.transport;

import org.jspecify.annotations.NullMarked;
