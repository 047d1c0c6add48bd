/** Proposes, reviews and follows changes of the committee. */
@NullMarked
package org.nauset.admin.reconfigure;

import org.jspecify.annotations.NullMarked;
