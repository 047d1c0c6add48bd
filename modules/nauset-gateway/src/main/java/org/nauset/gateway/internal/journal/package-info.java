/** The durable gateway's tables, and the databases that hold them. */
@NullMarked
package org.nauset.gateway.internal.journal;

import org.jspecify.annotations.NullMarked;
