/** An observer's process: its links to the validators, its configuration and its promotion. See docs/observer.md. */
@NullMarked
package org.nauset.observer;

import org.jspecify.annotations.NullMarked;
