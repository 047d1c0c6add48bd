/** {@code nauset export}: a range of the order, from a cluster or from directories. */
@NullMarked
package org.nauset.cli.client.export;

import org.jspecify.annotations.NullMarked;
