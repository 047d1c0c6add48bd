/** Proposing, approving, following and cancelling a change of committee. */
@NullMarked
package org.nauset.cli.reconfigure;

import org.jspecify.annotations.NullMarked;
