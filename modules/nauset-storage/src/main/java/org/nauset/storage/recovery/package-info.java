/**
 * Opening a data directory: loading the log, cutting its tail and repairing damage.
 *
 * <p>An invalid record is damage if it is below the sync point, if a later segment has a sync point, or if the sync
 * point is damaged too. Above the sync point it was never acknowledged, and it is removed with all later records. A
 * prepared segment whose predecessor has no seal is deleted. In formats 1 and 2, a power loss could revert the sync
 * point. There, a record above it is removed only if the file ends within it or its part of a 512-byte sector is all
 * zero.
 *
 * <p>After damage in the replay window, in a block above the snapshot, or in a snapshot that cannot be reproduced, the
 * validator recovers from its peers. A signing record that follows all damage is kept and marked, and the intact units
 * are replayed. Otherwise both are dropped, as if the disk were empty. Intact blocks are always kept.
 */
@NullMarked
package org.nauset.storage.recovery;

import org.jspecify.annotations.NullMarked;
