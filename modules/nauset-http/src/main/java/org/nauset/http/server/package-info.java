/** What the HTTP services share: the listener, TLS, the token, replies and the monitoring paths. */
@NullMarked
package org.nauset.http.server;

import org.jspecify.annotations.NullMarked;
