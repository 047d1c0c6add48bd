package org.nauset.client.fake;

import java.nio.file.Path;
import java.util.List;
import org.nauset.client.ClientContext;
import org.nauset.client.sealing.KeyPublisher;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.sealing.KeyDirectory;
import org.nauset.protocol.sealing.Keyring;
import org.nauset.protocol.sealing.OpenedPayload;
import org.nauset.protocol.sealing.PayloadOpener;

/** The keyrings of a fake cluster's members. It uses contexts of its own, so the cluster's context learns nothing from it. */
public record MemberKeyrings(FakeCluster cluster, Path directory) {
    public Keyring openKeyring(int memberIndex) {
        return Keyring.openOrCreate(directory.resolve("keyring-" + memberIndex));
    }

    public KeyPublisher.PublishedKey publishKey(int memberIndex, boolean retiresPrevious) {
        try (ClientContext context = openContext()) {
            return new KeyPublisher(context, cluster.getMemberCredentials(memberIndex))
                    .publishKey(openKeyring(memberIndex), retiresPrevious, FakeCluster.TIMEOUT);
        }
    }

    /** Like {@link #publishKey}, but it works whatever the validators do. */
    public void orderKey(int memberIndex, boolean retiresPrevious) {
        Keyring keyring = openKeyring(memberIndex);
        int sequence = keyring.listPublicKeys().size();
        cluster.orderEnvelope(Envelope.signKeyPublication(
                cluster.getContext().getSigningContext(),
                cluster.getMemberCredentials(memberIndex).getKey(),
                sequence,
                new KeyPublication(memberIndex, keyring.createKey(), retiresPrevious)));
    }

    public void publishKeys(int... memberIndexes) {
        for (int memberIndex : memberIndexes) {
            orderKey(memberIndex, false);
        }
    }

    /** Opens every ordered instruction with the member's keyring. */
    public List<OpenedPayload> openInstructions(int memberIndex) {
        try (ClientContext context = openContext()) {
            PayloadOpener opener = new PayloadOpener(context.getSigningContext().clusterId(), openKeyring(memberIndex));
            return cluster.getLedger().getEntries().stream()
                    .filter(entry -> entry.kind() == EntryKind.INSTRUCTION)
                    .map(entry -> opener.openEntry(entry, fetchDirectory(context, entry)))
                    .toList();
        }
    }

    private KeyDirectory fetchDirectory(ClientContext context, Entry entry) {
        return context.getKeyDirectoryClient()
                .fetchVersion(cluster.getReaderCredentials(), entry.attributes().getDirectoryVersion())
                .join();
    }

    private ClientContext openContext() {
        return cluster.openContext(directory.resolve("keyring-epochs.json"));
    }
}
