/** The control records that change a committee, and their state machine. */
@NullMarked
package org.nauset.protocol.control;

import org.jspecify.annotations.NullMarked;
