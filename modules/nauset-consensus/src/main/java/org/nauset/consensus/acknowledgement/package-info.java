/** Acknowledgements, and the units that they make linkable. */
@NullMarked
package org.nauset.consensus.acknowledgement;

import org.jspecify.annotations.NullMarked;
