/** {@code nauset gateway}: the durable gateway over HTTP. */
@NullMarked
package org.nauset.cli.gateway;

import org.jspecify.annotations.NullMarked;
