/** The HTTP interface of the durable gateway. */
@NullMarked
package org.nauset.http.gateway;

import org.jspecify.annotations.NullMarked;
