/** A validator's part in a change of committee: pooling approvals, resharing the threshold keys and erasing old shares. */
@NullMarked
package org.nauset.consensus.resharing;

import org.jspecify.annotations.NullMarked;
