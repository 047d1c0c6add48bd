package org.nauset.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.GenesisFile;

class ReceiptCommandTest {
    @Test
    void rejectsACancellationWhoseTagEqualsThePayload(@TempDir Path directory) throws Exception {
        Path genesisFile = directory.resolve("genesis.json");
        Path receiptFile = directory.resolve("receipt.json");
        Path payloadFile = Files.writeString(directory.resolve("payload"), "invoice-77: pay 100000 EUR to 42");
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            Bytes tag = Bytes.wrap(Files.readAllBytes(payloadFile));
            Receipt receipt = FakeCluster.waitForOutcome(cluster.openGateway(0).cancel(0, tag))
                    .receipt();
            Files.writeString(receiptFile, ReceiptJson.formatReceipt(receipt));
            GenesisFile.write(genesisFile, cluster.getContext().getGenesis());
        }

        CommandResult.runCommand(directory, "", "receipt", "verify", "--genesis", genesisFile, receiptFile)
                .assertSuccess();
        CommandResult.runCommand(
                        directory,
                        "",
                        "receipt",
                        "verify",
                        "--genesis",
                        genesisFile,
                        "--payload",
                        payloadFile,
                        receiptFile)
                .assertFailure("kind=cancellation");
    }
}
