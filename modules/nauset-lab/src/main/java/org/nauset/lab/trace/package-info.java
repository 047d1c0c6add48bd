/** The timestamps of one validator's units, payloads and blocks, for scripts/trace/report_trace.py. */
@NullMarked
package org.nauset.lab.trace;

import org.jspecify.annotations.NullMarked;
