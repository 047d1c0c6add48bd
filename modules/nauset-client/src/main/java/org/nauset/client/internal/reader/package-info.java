/** The reader's choice of validators, and its transport. Not part of the API. */
@NullMarked
package org.nauset.client.internal.reader;

import org.jspecify.annotations.NullMarked;
