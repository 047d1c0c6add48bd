/** What each protocol version means. */
@NullMarked
package org.nauset.protocol.version;

import org.jspecify.annotations.NullMarked;
