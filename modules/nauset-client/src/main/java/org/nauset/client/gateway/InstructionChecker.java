package org.nauset.client.gateway;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.sealing.InstructionSealer;
import org.nauset.client.sealing.PreparedInstruction;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.version.ProtocolRules;

/**
 * Refuses what a {@link Gateway} cannot sign. Later epochs only raise the limits and the protocol version, so the known epoch
 * suffices to accept an instruction, and a refusal waits until a quorum has confirmed it. Thread-safe.
 */
final class InstructionChecker {
    /** Has the size of the request digest that an assigned number gets when it is signed. */
    private static final Bytes DIGEST_PLACEHOLDER = Bytes.wrap(new byte[Attributes.PLAIN_REQUEST_DIGEST_BYTES]);

    final Digest gatewayId;
    private final GatewayPorts ports;

    /** Null in a simulation. */
    private final @Nullable InstructionSealer sealer;

    InstructionChecker(GatewayPorts ports, @Nullable InstructionSealer sealer) {
        this.ports = ports;
        this.sealer = sealer;
        gatewayId = ports.getIdentity().computeId();
    }

    /** A saved instruction that passed as a payload would be public, and would enter no inbox. */
    void checkPlaintext(Bytes payload) {
        if (PreparedInstruction.isEncoding(gatewayId, payload)) {
            throw new IllegalArgumentException("the payload is an encoded PreparedInstruction; expected the result of"
                    + " PreparedInstruction.decode, in GatewayStart.withResentInstructions or a submit method");
        }
    }

    /** @param sealingBytes the part of the payload that the error does not attribute to the application */
    void checkNew(PreparedInstruction instruction, int sealingBytes) {
        Attributes attributes = instruction.attributes().withRequestDigest(DIGEST_PLACEHOLDER);
        checkInstruction(instruction, true, () -> findRefusal(instruction.payload(), sealingBytes, attributes));
    }

    /** An earlier process may have known a later epoch, and made the number final. */
    void checkSupplied(PreparedInstruction instruction) {
        checkInstruction(instruction, false, () -> findRefusal(instruction.payload(), 0, instruction.attributes()));
    }

    /** What fits only the framing from before an activation is accepted, and is cancelled unless it is final. */
    void checkResumed(PreparedInstruction instruction) {
        Attributes attributes = instruction.attributes();
        checkInstruction(
                instruction,
                false,
                () -> attributes.getRecipients().isEmpty()
                                && instruction.payload().getLength()
                                        <= Envelope.computeMaxPayloadBytes(
                                                ports.getCommittee().parameters(), WireFormat.V1, attributes)
                        ? null
                        : findRefusal(instruction.payload(), 0, attributes));
    }

    private void checkInstruction(
            PreparedInstruction instruction, boolean acceptsLease, Supplier<@Nullable String> refusalFinder) {
        if (!instruction.gatewayId().equals(gatewayId)) {
            throw new IllegalArgumentException("the instruction was prepared for gatewayId=" + instruction.gatewayId()
                    + "; expected " + gatewayId);
        }
        if (refusalFinder.get() == null) {
            return;
        }
        ClientException failure = null;
        if (sealer != null && instruction.payload().getLength() <= ProtocolParameters.ENVELOPE_BYTES_LIMIT) {
            try {
                sealer.waitForConfirmedEpoch(acceptsLease);
            } catch (ClientException exception) {
                failure = exception;
            }
        }
        // A failed confirmation may still have fetched the epoch.
        String refusal = refusalFinder.get();
        if (refusal != null) {
            throw failure == null
                    ? new ClientException(ErrorCode.MALFORMED, refusal)
                    : failure.withMessagePrefix(
                            "epoch=%s refuses the instruction (%s), but epoch_file may lack a later epoch: "
                                    .formatted(ports.getCommittee().epoch(), refusal));
        }
    }

    private @Nullable String findRefusal(Bytes payload, int sealingBytes, Attributes attributes) {
        Committee committee = ports.getCommittee();
        if (!committee.getRules().hasAttributes() && !attributes.getRecipients().isEmpty()) {
            return "recipients need protocolVersion=" + ProtocolRules.SESSION_VERSION
                    + ", but the cluster runs protocolVersion="
                    + committee.getRules().version();
        }
        int maxBytes = Envelope.computeMaxPayloadBytes(committee.parameters(), committee.getWireFormat(), attributes);
        return payload.getLength() <= maxBytes
                ? null
                : "payloadBytes=" + (payload.getLength() - sealingBytes) + "; expected at most "
                        + (maxBytes - sealingBytes)
                        + (sealingBytes == 0 ? "" : ", because sealing adds " + sealingBytes);
    }
}
