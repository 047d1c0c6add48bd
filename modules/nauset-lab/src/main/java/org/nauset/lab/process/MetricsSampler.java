package org.nauset.lab.process;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.nauset.simulator.scenario.FaultClock;

/** Samples one validator's /metrics on its own thread, and keeps the whole text from both ends of the measured load. */
final class MetricsSampler {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    /** The resolution of rejoin_seconds. */
    private static final Duration STARTUP_SAMPLE_INTERVAL = Duration.ofMillis(250);

    private static final int TIMEOUT_MILLIS = 3_000;

    private final ValidatorSetup setup;
    private final FaultClock clock;
    private final ValidatorHistory history;
    private final Supplier<@Nullable ValidatorProcess> currentProcess;
    private volatile boolean isStopped;

    MetricsSampler(
            ValidatorSetup setup,
            FaultClock clock,
            ValidatorHistory history,
            Supplier<@Nullable ValidatorProcess> currentProcess) {
        this.setup = setup;
        this.clock = clock;
        this.history = history;
        this.currentProcess = currentProcess;
        Thread.ofPlatform().name("sampler-" + setup.validatorIndex()).daemon().start(this::runSampling);
    }

    void stopSampling() {
        isStopped = true;
    }

    private void runSampling() {
        try {
            while (!isStopped) {
                boolean isSigning = takeSample();
                Thread.sleep(isSigning ? SAMPLE_INTERVAL : STARTUP_SAMPLE_INTERVAL);
            }
        } catch (IOException | InterruptedException | RuntimeException e) {
            if (!isStopped) {
                history.addViolation("sampling failed: " + e);
            }
        }
    }

    /** Returns whether the validator answered and is signing. */
    private boolean takeSample() throws IOException {
        ValidatorProcess process = currentProcess.get();
        String text = process == null || process.isPaused() ? null : fetchMetrics();
        if (process == null || text == null || isStopped || !process.equals(currentProcess.get())) {
            return false;
        }
        MetricsSample sample = MetricsSample.parseMetrics(
                System.currentTimeMillis(), process.getStartUnixMillis(), HostCpu.readBusyMillis(), text);
        if (sample == null) {
            return false;
        }
        history.addSample(sample);
        saveTextOnce(0, "metrics-load-start.txt.gz", text);
        saveTextOnce(setup.scenario().load().durationSeconds(), "metrics-load-end.txt.gz", text);
        return sample.isSigning();
    }

    /** Returns null if the validator does not answer, as while it starts or exits. */
    private @Nullable String fetchMetrics() {
        try {
            URLConnection connection = URI.create("http://" + setup.metricsAddress() + "/metrics")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            try (InputStream input = connection.getInputStream()) {
                byte[] body = input.readAllBytes();
                return body.length < connection.getContentLength() ? null : new String(body, StandardCharsets.UTF_8);
            }
        } catch (IOException e) {
            return null;
        }
    }

    private void saveTextOnce(double fromFaultTimeSeconds, String fileName, String text) throws IOException {
        Path file = setup.outputDirectory().resolve(fileName);
        if (clock.getFaultTimeSeconds() >= fromFaultTimeSeconds && !Files.exists(file)) {
            try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(file))) {
                output.write(text.getBytes(StandardCharsets.UTF_8));
            }
        }
    }
}
