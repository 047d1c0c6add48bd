/** The keys of a simulated cluster, and a fast substitute for the signature schemes. */
@NullMarked
package org.nauset.simulator.crypto;

import org.jspecify.annotations.NullMarked;
