package org.nauset.simulator.workload;

import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.genesis.Committee;
import org.nauset.simulator.check.LedgerChecker;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/** The members' publications of encryption keys. Two of them may compete for one sequence number. */
final class KeyPublisher {
    private final SeededRandom random;
    private final SigningContext signingContext;
    private final LedgerChecker ledger;
    private final IntFunction<@Nullable SigningKey> memberKeys;
    private final DirectSender sender;

    KeyPublisher(
            SimulationContext context,
            SigningContext signingContext,
            LedgerChecker ledger,
            IntFunction<@Nullable SigningKey> memberKeys,
            List<ClientApi> validators) {
        random = context.random();
        this.signingContext = signingContext;
        this.ledger = ledger;
        this.memberKeys = memberKeys;
        sender = new DirectSender(
                context,
                validators,
                ledger,
                envelope -> signPublication(envelope.getFirstSequence(), envelope.decodeKeyPublication()));
    }

    /** Prefers low member indexes, so that the parties of a sealed instruction often have keys. */
    static int drawMember(Committee committee, SeededRandom random) {
        return committee
                .listMemberIndexes()
                .get((int) random.drawLogUniform(1, committee.getValidatorCount() + 1L) - 1);
    }

    int countUnsettled() {
        return sender.countUnsettled();
    }

    void publishKeys() {
        int memberIndex = drawMember(ledger.getChanges().getCommittee(), random);
        long sequence = ledger.getInboxes().getKeyCount(memberIndex);
        for (int count = random.drawOneOf(1, 1, 2); count > 0; count--) {
            byte[] publicKey = random.drawBytes(KeyPublication.PUBLIC_KEY_BYTES).toByteArray();
            // The encoding is little-endian, so this makes it canonical.
            publicKey[publicKey.length - 1] = 0;
            sender.submitEnvelope(signPublication(
                    sequence++, new KeyPublication(memberIndex, Bytes.wrap(publicKey), random.drawBoolean(0.3))));
        }
    }

    private Envelope signPublication(long sequence, KeyPublication publication) {
        Envelope envelope = Envelope.signKeyPublication(
                signingContext,
                Objects.requireNonNull(memberKeys.apply(publication.memberIndex())),
                sequence,
                publication);
        ledger.getInboxes().recordSignedPublication(envelope);
        return envelope;
    }
}
