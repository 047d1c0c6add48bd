package org.nauset.protocol.sealing;

import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;

/** @param attributes the recipients and the directory version, without which payload is invalid */
public record SealedPayload(Attributes attributes, Bytes payload) {}
