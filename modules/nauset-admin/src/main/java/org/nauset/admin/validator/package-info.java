/** Works on a stopped validator's directories. */
@NullMarked
package org.nauset.admin.validator;

import org.jspecify.annotations.NullMarked;
