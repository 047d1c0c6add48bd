/**
 * Reads what releases up to 0.3.0 have left: journals of formats 1 and 2, and receipts without a request digest. Nothing here
 * signs or orders an entry.
 */
@NullMarked
package org.nauset.gateway.internal.migration;

import org.jspecify.annotations.NullMarked;
