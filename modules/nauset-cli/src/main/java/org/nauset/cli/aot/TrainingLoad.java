package org.nauset.cli.aot;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

/** The gateways of a {@link TrainingRun}: continuous traffic with uneven rates, payload sizes and envelope sizes. */
final class TrainingLoad implements AutoCloseable {
    private static final int GATEWAY_COUNT = 56;
    private static final int GATEWAYS_PER_BATCHING_GATEWAY = 8;
    private static final int MAX_ENVELOPE_INSTRUCTIONS = 16;
    private static final int MAX_PAYLOAD_BYTES = 600;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private final List<Gateway> gateways = new ArrayList<>();
    private final Random random = new Random(1);

    TrainingLoad(ClientContext context, ClusterLayout layout) {
        for (int index = 1; index <= GATEWAY_COUNT; index++) {
            Credentials credentials =
                    ClientConfig.read(layout.getGatewayConfigFile(index)).readCredentials(CallerRole.GATEWAY);
            GatewaySettings settings = GatewaySettings.DEFAULTS.withMaxEnvelopeInstructions(
                    index % GATEWAYS_PER_BATCHING_GATEWAY == 0 ? MAX_ENVELOPE_INSTRUCTIONS : 1);
            gateways.add(Gateway.open(context, credentials, settings, GatewayStart.FIRST_USE, receipt -> {}));
        }
    }

    /** Keeps up to maxOpenCount instructions in flight, and returns when each one is final or refused. */
    void submitInstructions(int instructionCount, int maxOpenCount) throws InterruptedException, TimeoutException {
        Semaphore window = new Semaphore(maxOpenCount);
        for (int count = 0; count < instructionCount; count++) {
            acquirePermits(window, 1);
            // A log-uniform rank approximates Zipf's law with exponent 1.
            Gateway gateway = gateways.get((int) Math.pow(GATEWAY_COUNT + 1, random.nextDouble()) - 1);
            try {
                var _ = gateway.submit(Bytes.wrap(new byte[random.nextInt(1, MAX_PAYLOAD_BYTES)]))
                        .outcome()
                        .whenComplete((outcome, failure) -> window.release());
            } catch (ClientException e) {
                if (e.getCode() != ErrorCode.OVERLOADED) {
                    throw e;
                }
                var _ = gateway.waitForCapacity().thenRun(window::release);
            }
        }
        acquirePermits(window, maxOpenCount);
    }

    @Override
    public void close() {
        gateways.forEach(Gateway::close);
    }

    private static void acquirePermits(Semaphore window, int count) throws InterruptedException, TimeoutException {
        if (!window.tryAcquire(count, TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
            throw new TimeoutException("instructions are open after timeoutSeconds=" + TIMEOUT.toSeconds());
        }
    }
}
