/** Follows changes of the committee. */
@NullMarked
package org.nauset.client.internal.epoch;

import org.jspecify.annotations.NullMarked;
