/** Blocking calls to many validators. Not part of the API. */
@NullMarked
package org.nauset.client.internal.query;

import org.jspecify.annotations.NullMarked;
