package org.nauset.consensus.creation;

import java.util.function.Supplier;
import org.nauset.protocol.unit.Unit;

/** From protocol version 5 on, stages payloads while that is demanded. Contents keep their order across a change. */
public final class PayloadSwitch extends PayloadSender {
    private final PayloadPipeline pipeline;
    private final PayloadStager stager;

    /** The sender of the newest own unit. */
    private PayloadSender current;

    public PayloadSwitch(PayloadPipeline pipeline, PayloadStager stager) {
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
        pipeline.requeueContents();
        stager.requeueContents();
    }

    @Override
    boolean isSending() {
        return current.isSending();
    }

    @Override
    int countStagedContents() {
        return pipeline.countStagedContents() + stager.countStagedContents();
    }

    @Override
    UnitContent selectContent(NextUnit unit, Supplier<UnitContent> source) {
        boolean shouldStage = stager.shouldStage();
        current = shouldStage || stager.countStagedContents() > 0 ? stager : pipeline;
        if (current.equals(pipeline)) {
            return pipeline.selectContent(unit, source);
        }
        // A pipelined payload is staged too, because its unit could come after the grace rounds.
        return stager.selectContent(unit, pipeline.countStagedContents() > 0 ? pipeline::removeContent : source);
    }

    @Override
    void broadcastUnit(Unit unit) {
        current.broadcastUnit(unit);
    }
}
