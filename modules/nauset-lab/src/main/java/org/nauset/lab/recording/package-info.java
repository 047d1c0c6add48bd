/** Writes the plain records of gateways and validators that the promise check reads (checks/promises/README.md). */
@NullMarked
package org.nauset.lab.recording;

import org.jspecify.annotations.NullMarked;
