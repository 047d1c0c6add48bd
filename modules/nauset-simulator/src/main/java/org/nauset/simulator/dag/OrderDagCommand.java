package org.nauset.simulator.dag;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.file.JsonDocuments;
import picocli.CommandLine.Command;

/** Orders the scenarios on standard input. */
@Command(
        name = "order-dag",
        description =
                "Reads model/generate_scenarios.py lines on standard input and prints each one's batches as JSON.")
public final class OrderDagCommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        int exitCode = 0;
        int lineNumber = 0;
        for (String line; (line = input.readLine()) != null; ) {
            lineNumber++;
            try {
                if (!line.isBlank()) {
                    System.out.println(
                            JsonDocuments.parseDocument(line, DagScenario.class).computeBatches());
                }
            } catch (IllegalArgumentException | IllegalStateException | MalformedException exception) {
                System.err.println("nauset-lab: line " + lineNumber + ": " + exception.getMessage());
                exitCode = 1;
            }
        }
        return exitCode;
    }
}
