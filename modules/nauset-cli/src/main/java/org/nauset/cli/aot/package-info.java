/** Creates the ahead-of-time cache of the JVM from a training run. */
@NullMarked
package org.nauset.cli.aot;

import org.jspecify.annotations.NullMarked;
