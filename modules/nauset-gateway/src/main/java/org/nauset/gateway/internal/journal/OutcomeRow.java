package org.nauset.gateway.internal.journal;

import org.nauset.protocol.block.Receipt;

/** @param isRecovered true if the key was matched to an orphan by its payload */
public record OutcomeRow(KeyBinding binding, Receipt receipt, boolean isRecovered) {}
