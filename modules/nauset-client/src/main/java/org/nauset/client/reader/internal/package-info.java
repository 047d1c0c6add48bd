/** The reader's choice of validators, and its transport. Not part of the API. */
@NullMarked
package org.nauset.client.reader.internal;

import org.jspecify.annotations.NullMarked;
