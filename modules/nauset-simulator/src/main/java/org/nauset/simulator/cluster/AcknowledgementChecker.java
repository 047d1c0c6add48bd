package org.nauset.simulator.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.consensus.port.SecretStore;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.engine.InvariantViolation;

/**
 * Checks that an honest validator keeps each dealing that it has acknowledged. A lying dealer never repeats its values, so
 * the validator could otherwise not compute its shares. Waiting for that would miss the bug, because members cancel the change.
 */
final class AcknowledgementChecker implements ResharingFilter {
    private final int memberIndex;
    private final SecretStore store;
    private final Map<String, Bytes> acknowledgedDealings = new HashMap<>();

    AcknowledgementChecker(int memberIndex, SecretStore store) {
        this.memberIndex = memberIndex;
        this.store = store;
    }

    @Override
    public ResharingMessage filterSentMessage(int peerIndex, ResharingMessage message) {
        String prefix = "epoch-" + (message.epoch() + 1) + "-attempt-" + message.counter() + "-dealing-";
        if (message.kind() == ResharingMessage.Kind.ACKNOWLEDGEMENT) {
            acknowledgedDealings.computeIfAbsent(
                    prefix + peerIndex, name -> Objects.requireNonNullElse(store.readSecret(name), Bytes.EMPTY));
        }
        acknowledgedDealings.keySet().removeIf(name -> !name.startsWith(prefix));
        acknowledgedDealings.forEach((name, dealing) -> {
            if (!dealing.equals(store.readSecret(name))) {
                throw new InvariantViolation(
                        "progress_shares", "validator=" + memberIndex + " lacks the acknowledged " + name);
            }
        });
        return message;
    }
}
