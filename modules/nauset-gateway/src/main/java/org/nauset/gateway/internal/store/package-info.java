/** The journal's tables in SQLite, PostgreSQL or memory, and the checks by which no read has to trust them. */
@NullMarked
package org.nauset.gateway.internal.store;

import org.jspecify.annotations.NullMarked;
