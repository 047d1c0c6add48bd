/** Old blocks: the archive, backfilled and repaired blocks, the scrub and retention. */
@NullMarked
package org.nauset.storage.history;

import org.jspecify.annotations.NullMarked;
