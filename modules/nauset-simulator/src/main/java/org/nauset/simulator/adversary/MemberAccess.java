package org.nauset.simulator.adversary;

import java.util.function.BiConsumer;
import java.util.function.Function;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;

/**
 * What a liar needs to enrol gateways of its own member.
 *
 * @param keyFactory creates a signing key from a seed
 * @param envelopeListener gets each envelope that the liar signs for such a gateway
 */
public record MemberAccess(
        SigningKey memberKey,
        Function<byte[], SigningKey> keyFactory,
        BiConsumer<ClientIdentity, Envelope> envelopeListener) {}
