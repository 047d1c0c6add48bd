/** The verified, complete stream of the entries that are addressed to one member. */
@NullMarked
package org.nauset.client.inbox;

import org.jspecify.annotations.NullMarked;
