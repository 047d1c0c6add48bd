/** Readers of inboxes, the validators that lie to them, and the checks of what they accept. */
@NullMarked
package org.nauset.simulator.inbox;

import org.jspecify.annotations.NullMarked;
