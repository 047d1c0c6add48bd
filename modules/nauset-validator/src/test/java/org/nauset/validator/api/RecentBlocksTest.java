package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ReceiptBatch;

final class RecentBlocksTest {
    private static final int MAX_SIZE_BYTES = 60_000;

    private final InMemoryLedger ledger = new InMemoryLedger(ApiFixture.GENESIS);
    private final List<Digest> gatewayIds = IntStream.range(0, 8)
            .mapToObj(index -> ApiFixture.getGateway(index).getId())
            .toList();

    /** The largest of the blocks fit no slab. With the smaller size, many others get a larger slab. */
    @ParameterizedTest
    @ValueSource(ints = {6_000, 2_000})
    void keepsEveryRetainedReceiptIntactWhileSlabsAreReused(int slabBytes) {
        RecentBlocks recentBlocks = new RecentBlocks(MAX_SIZE_BYTES, slabBytes);
        Random random = new Random(1);
        List<CertifiedBlock> originals = new ArrayList<>();
        for (int height = 1; height <= 200; height++) {
            originals.add(applyBlock(1 + random.nextInt(8), random.nextInt(10)));
            recentBlocks.addBlock(originals.getLast());

            recentBlocks.searchBlocks(blocks -> {
                assertThat(blocks).hasSizeGreaterThanOrEqualTo(Math.min(originals.size(), 5));
                assertThat(blocks.stream().mapToLong(ReceiptBlock::getTreeBytes).sum())
                        .isLessThan(MAX_SIZE_BYTES);
                blocks.forEach(block -> assertSameReceipts(block, originals.get((int) block.getHeight() - 1)));
                return true;
            });
        }
    }

    @Test
    void dropsTheBlocksBeforeAJumpInHeights() {
        RecentBlocks recentBlocks = new RecentBlocks(MAX_SIZE_BYTES, 6_000);
        recentBlocks.addBlock(applyBlock(1, 1));
        applyBlock(1, 1);
        recentBlocks.addBlock(applyBlock(1, 1));

        assertThat(recentBlocks.getFirstHeight()).isEqualTo(3);
    }

    private CertifiedBlock applyBlock(int gatewayCount, int entryCount) {
        return ledger.applyBlock(EntryKind.INSTRUCTION, gatewayIds.subList(0, gatewayCount), entryCount, 10);
    }

    private void assertSameReceipts(ReceiptBlock block, CertifiedBlock original) {
        for (Digest gatewayId : gatewayIds) {
            ReceiptBatch.Builder batch = block.createBatch();
            for (int index = block.findFirstIndex(gatewayId);
                    index != ReceiptBlock.NO_INDEX;
                    index = block.getNextIndex(index)) {
                batch.addProofs(block.createProof(index));
            }
            List<Receipt> expected = IntStream.range(0, original.entries().size())
                    .filter(index -> original.entries().get(index).clientId().equals(gatewayId))
                    .mapToObj(original::createReceipt)
                    .toList();
            assertThat(batch.getProofsCount() == 0 ? List.of() : ApiMessages.decodeReceipts(batch.build()))
                    .isEqualTo(expected);
        }
    }
}
