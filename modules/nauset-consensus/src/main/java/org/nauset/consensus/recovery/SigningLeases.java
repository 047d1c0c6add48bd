package org.nauset.consensus.recovery;

import java.util.HashMap;
import java.util.Map;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.RecoveryRequest.SigningProcess;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/**
 * Answers one process of each peer at a time, so that at most one of two copies of a data directory collects q - 1 replies. A
 * process names its predecessor on that directory and takes over its lease, so a restart does not wait
 * (journal/bugs/copied-disk-signs-twice.md).
 */
final class SigningLeases {
    private static final String RECORD_KEY = "signing-process";
    /** A pass's lifetime, and the time in which its last unit arrives. */
    private static final long LEASE_MILLIS = PassLifetime.BASE_MILLIS + 1000;

    private record Lease(long processId, long endMillis) {}

    private final CoreContext context;
    private final Map<Integer, Lease> leasesByMember = new HashMap<>();
    private SigningProcess ownProcess;
    private boolean hasStoredProcessId;

    SigningLeases(CoreContext context) {
        this.context = context;
        Bytes encoded = context.ports().store().getSafetyRecords().get(RECORD_KEY);
        ownProcess = new SigningProcess(
                context.createRandom("signing process").nextLong(),
                encoded == null ? 0 : ByteReader.decode(encoded, ByteReader::readLong));
    }

    /** A permission outlasts its epoch, so its leases do too. */
    void inheritLeases(SigningLeases previous) {
        leasesByMember.putAll(previous.leasesByMember);
        ownProcess = previous.ownProcess;
        if (previous.hasStoredProcessId) {
            storeProcessId();
        }
    }

    /** A process that never requests a lease leaves its predecessor in the record. */
    SigningProcess registerOwnProcess() {
        storeProcessId();
        return ownProcess;
    }

    /** Returns false if another process of peer holds the lease. */
    boolean tryGrantLease(int peer, SigningProcess process, long extensionMillis) {
        int memberIndex = context.getMemberIndex(peer);
        long nowMillis = context.getNowMillis();
        Lease lease = leasesByMember.get(memberIndex);
        if (lease != null
                && nowMillis < lease.endMillis()
                && lease.processId() != process.id()
                && lease.processId() != process.previousId()) {
            return false;
        }
        long endMillis = nowMillis + LEASE_MILLIS + extensionMillis;
        leasesByMember.put(
                memberIndex,
                new Lease(process.id(), lease == null ? endMillis : Math.max(endMillis, lease.endMillis())));
        return true;
    }

    /** It needs no sync of its own: after its loss, the next process only waits for the end of the leases. */
    private void storeProcessId() {
        if (!hasStoredProcessId) {
            hasStoredProcessId = true;
            context.ports()
                    .store()
                    .putSafetyRecord(
                            RECORD_KEY,
                            new ByteWriter().writeLong(ownProcess.id()).toBytes());
        }
    }
}
