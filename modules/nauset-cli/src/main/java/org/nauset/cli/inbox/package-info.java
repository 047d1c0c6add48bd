/** The commands for a member's inbox. */
@NullMarked
package org.nauset.cli.inbox;

import org.jspecify.annotations.NullMarked;
