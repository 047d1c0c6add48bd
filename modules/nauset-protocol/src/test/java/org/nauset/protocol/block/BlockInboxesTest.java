package org.nauset.protocol.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.InboxMessages;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.grpc.DirectoryPage;
import org.nauset.protocol.grpc.InboxHeadProof;

class BlockInboxesTest {
    private final CertifiedBlock block = new SampleValues(1).createBlock(40);
    private final List<InboxHead> heads = block.inboxes().getHeads();
    private final List<Integer> memberIndexes =
            heads.stream().map(InboxHead::memberIndex).toList();

    @Test
    void eachSliceVerifiesOnlyAsItsOwnMembers() {
        assertThat(heads).hasSizeGreaterThan(2);
        for (InboxHead head : heads) {
            InboxSlice slice = block.findInboxSlice(head.memberIndex(), head.endOrdinal() - 1);
            InboxHeadProof message = InboxMessages.encodeProof(slice.proof());

            slice.verifyContent();
            assertThat(slice.entries())
                    .isEqualTo(block.entries().stream()
                            .filter(entry -> entry.attributes().getRecipients().contains(head.memberIndex()))
                            .toList());
            assertThat(InboxMessages.decodeProof(message, head.memberIndex())).isEqualTo(slice.proof());
            assertThatThrownBy(() -> InboxMessages.decodeProof(message, head.memberIndex() + 1))
                    .hasMessageContaining("differs from its checkpoint");
        }
    }

    @Test
    void rejectsABlockWithOtherLengths() {
        assertThatThrownBy(() -> verifyBlock(InboxLengths.create(
                        memberIndexes, index -> block.inboxes().getEndOrdinal(index) + 1)))
                .hasMessageContaining("inbox lengths at height=");
        assertThatThrownBy(() -> verifyBlock(InboxLengths.create(
                        memberIndexes.subList(1, memberIndexes.size()), block.inboxes()::getEndOrdinal)))
                .hasMessageContaining("has no inbox in its block");
    }

    @Test
    void dividesALongDirectoryIntoPages() {
        KeyPublication key = new KeyPublication(0, Bytes.wrap(new byte[KeyPublication.PUBLIC_KEY_BYTES]), false);
        List<KeyPublication> directory = Collections.nCopies(InboxMessages.MAX_PAGE_PUBLICATIONS + 1, key);

        DirectoryPage first = InboxMessages.encodeDirectoryPage(block.checkpoint(), directory, 0);
        DirectoryPage second =
                InboxMessages.encodeDirectoryPage(block.checkpoint(), directory, InboxMessages.MAX_PAGE_PUBLICATIONS);

        assertThat(first.getVersion()).isEqualTo(directory.size());
        assertThat(first.getSerializedSize()).isLessThanOrEqualTo(ApiMessages.TARGET_MESSAGE_BYTES);
        assertThat(ApiMessages.toBytes(second.getPublications())).isEqualTo(key.encode());
    }

    private void verifyBlock(InboxLengths lengths) {
        CertifiedBlock.verifyContent(block.checkpoint(), block.batch(), block.records(), lengths, block.entries());
    }
}
