/** The command that serves the order and an inbox over HTTP. */
@NullMarked
package org.nauset.cli.reader;

import org.jspecify.annotations.NullMarked;
