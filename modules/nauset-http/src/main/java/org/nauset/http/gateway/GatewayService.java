package org.nauset.http.gateway;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.DurableStatus;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.http.server.HttpService;
import org.nauset.metrics.MetricRegistry;

/** A durable gateway over HTTP. docs/http-gateway.md and openapi.json describe the paths. */
public final class GatewayService implements HttpService {
    /** A sealed payload has up to four copies on its way to the journal, and they may fill a quarter of the heap. */
    private static final int HEAP_BYTES_PER_BODY_BYTE = 16;

    private final DurableGateway gateway;
    private final Route instructionRoute;

    /** @param logsOutcomes whether each outcome and refusal gets a log line */
    public GatewayService(DurableGateway gateway, boolean logsOutcomes) {
        this(
                gateway,
                logsOutcomes,
                new BodyBudget(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BODY_BYTE, System::nanoTime),
                SealingExecutor.createWithThreadPool());
    }

    GatewayService(
            DurableGateway gateway, boolean logsOutcomes, BodyBudget bodyBudget, SealingExecutor sealingExecutor) {
        this.gateway = gateway;
        instructionRoute = new Route(
                InstructionResource.METHODS,
                new InstructionResource(
                        gateway, logsOutcomes ? new OutcomeLog(gateway) : null, bodyBudget, sealingExecutor));
    }

    @Override
    public String getName() {
        return "gateway";
    }

    @Override
    public List<String> listPathTemplates() {
        return List.of(InstructionResource.PATH_PREFIX + "{idempotency_key}");
    }

    @Override
    public @Nullable Route findRoute(String path) {
        return path.startsWith(InstructionResource.PATH_PREFIX) ? instructionRoute : null;
    }

    @Override
    public Health getHealth() {
        DurableStatus status = gateway.getStatus();
        ClientException keyError =
                status.gateway() == null ? null : status.gateway().keyError();
        return new Health(
                status.phase() != Phase.CLOSED,
                status.isReady() && keyError == null,
                status.phase().name().toLowerCase(Locale.ROOT) + ": "
                        + (keyError == null ? status.detail() : keyError.getMessage()));
    }

    @Override
    public void registerMetrics(MetricRegistry registry) {
        new GatewayMetrics(gateway).registerMetrics(registry);
    }
}
