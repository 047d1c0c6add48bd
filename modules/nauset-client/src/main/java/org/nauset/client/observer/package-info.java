/** The stream over which an observer downloads from a validator. Like the internal packages, it may change in any release. */
@NullMarked
package org.nauset.client.observer;

import org.jspecify.annotations.NullMarked;
