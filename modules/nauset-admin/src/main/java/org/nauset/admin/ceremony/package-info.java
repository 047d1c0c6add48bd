/** The steps and directories of the key ceremony. */
@NullMarked
package org.nauset.admin.ceremony;

import org.jspecify.annotations.NullMarked;
