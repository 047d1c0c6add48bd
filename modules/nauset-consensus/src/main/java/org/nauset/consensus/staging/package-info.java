/**
 * Payloads that travel ahead of their units, and the votes that confirm them. No decision or block reads this package. See
 * docs/protocol.md#staged-payloads and journal/staged-payloads.md.
 */
@NullMarked
package org.nauset.consensus.staging;

import org.jspecify.annotations.NullMarked;
