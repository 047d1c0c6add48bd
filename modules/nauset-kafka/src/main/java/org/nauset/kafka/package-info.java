/** The Kafka Connect source connector. docs/kafka.md describes its configuration and records. */
@NullMarked
package org.nauset.kafka;

import org.jspecify.annotations.NullMarked;
