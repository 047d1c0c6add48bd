/** Operations on a consortium and its files, which the nauset command calls. */
@NullMarked
package org.nauset.admin;

import org.jspecify.annotations.NullMarked;
