package org.nauset.consensus.port;

import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.message.VerifiedMessage;

/** Observes or alters one epoch's core, for metrics and fault injection. Indexes are committee indexes. */
public interface CoreDecorator {
    CoreDecorator NONE = new CoreDecorator() {};

    default ValidatorKeys decorateKeys(ValidatorKeys keys) {
        return keys;
    }

    default CorePorts decoratePorts(CorePorts ports) {
        return ports;
    }

    /** Runs on the consensus thread, before the core handles message. */
    default void observeMessage(int peerIndex, VerifiedMessage message) {}

    /** Returns what the core handles in place of message. */
    default VerifiedMessage rewriteMessage(VerifiedMessage message) {
        return message;
    }
}
