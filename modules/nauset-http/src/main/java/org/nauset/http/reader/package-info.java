/** The order and a member's inbox over HTTP. */
@NullMarked
package org.nauset.http.reader;

import org.jspecify.annotations.NullMarked;
