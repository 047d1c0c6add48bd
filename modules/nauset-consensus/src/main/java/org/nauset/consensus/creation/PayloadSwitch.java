package org.nauset.consensus.creation;

import java.util.function.Supplier;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.consensus.staging.StagingMode;
import org.nauset.protocol.unit.Unit;

/** From protocol version 5 on, stages payloads while that is demanded. Each sender finishes its contents before the other takes any. */
public final class PayloadSwitch extends PayloadSender {
    private final CoreContext context;
    private final StagingMode mode;
    private final PayloadPipeline pipeline;
    private final PayloadStager stager;

    /** The sender of the newest own unit. */
    private PayloadSender current;

    public PayloadSwitch(CoreContext context, StagingMode mode, PayloadPipeline pipeline, PayloadStager stager) {
        this.context = context;
        this.mode = mode;
        this.pipeline = pipeline;
        this.stager = stager;
        current = pipeline;
    }

    @Override
    public void handlePeerConnected(int peer) {
        current.handlePeerConnected(peer);
    }

    @Override
    public long sendPayloadIfDue() {
        return current.sendPayloadIfDue();
    }

    @Override
    public void requeueContents() {
        current.requeueContents();
    }

    @Override
    boolean isSending() {
        return current.isSending();
    }

    @Override
    int countStagedContents() {
        return current.countStagedContents();
    }

    @Override
    UnitContent selectContent(NextUnit unit, Supplier<UnitContent> source) {
        ParentOverride override = context.ports().parentOverride();
        boolean shouldStage = override.ignoresAcknowledgements() ? override.stagesPayloads() : mode.shouldStage();
        PayloadSender selected = shouldStage ? stager : pipeline;
        if (current.countStagedContents() == 0) {
            current = selected;
        }
        return current.selectContent(unit, current.equals(selected) ? source : () -> UnitContent.EMPTY);
    }

    @Override
    void broadcastUnit(Unit unit) {
        current.broadcastUnit(unit);
    }
}
