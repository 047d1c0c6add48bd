package org.nauset.lab.recording;

import org.nauset.protocol.file.ConfigException;
import picocli.CommandLine.Option;

/** The option that turns recording on. All parts of a run need the same value. */
public final class RecordOptions {
    @Option(
            names = "--record-stride",
            paramLabel = "K",
            description = "Records every Kth gateway for checks/promises; 1 records everything. Default: no records.")
    private int stride;

    /** Returns 0 if nothing is recorded. */
    public int getStride() {
        if (stride < 0) {
            throw new ConfigException("--record-stride=%s; expected at least 0".formatted(stride));
        }
        return stride;
    }
}
