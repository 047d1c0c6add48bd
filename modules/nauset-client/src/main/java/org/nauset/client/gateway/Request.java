package org.nauset.client.gateway;

/** Asks the event loop to sign an instruction's payload or its cancellation. */
record Request(PendingInstruction instruction, boolean isCancellation) {}
