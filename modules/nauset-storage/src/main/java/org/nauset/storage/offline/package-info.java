/** Reading directories without locking or changing them. */
@NullMarked
package org.nauset.storage.offline;

import org.jspecify.annotations.NullMarked;
