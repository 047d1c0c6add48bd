/** The order and the inboxes as JSON objects, for the command line, HTTP and Kafka. */
@NullMarked
package org.nauset.client.line;

import org.jspecify.annotations.NullMarked;
