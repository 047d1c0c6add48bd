/** Distributed key generation: Joint-Feldman with publicly verifiable complaints. No I/O. */
@NullMarked
package org.nauset.admin.ceremony.dkg;

import org.jspecify.annotations.NullMarked;
