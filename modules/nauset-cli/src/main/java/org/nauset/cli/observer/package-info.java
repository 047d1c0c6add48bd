/** The commands of an observer. */
@NullMarked
package org.nauset.cli.observer;

import org.jspecify.annotations.NullMarked;
