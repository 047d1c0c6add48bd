/** The formats of standard error. */
@NullMarked
package org.nauset.cli.logging;

import org.jspecify.annotations.NullMarked;
