/** Addressed and sealed instructions: the verified key directory, sealing for a gateway, and disclosures. */
@NullMarked
package org.nauset.client.sealing;

import org.jspecify.annotations.NullMarked;
