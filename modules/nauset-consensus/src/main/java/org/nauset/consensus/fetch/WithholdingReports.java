package org.nauset.consensus.fetch;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.WithholdingReport;

/**
 * Tells the few recipients of a creator's units that most validators get none. They then stop linking those units, which all others
 * would have to fetch from them within the round. See journal/withholding-reports.md.
 */
public final class WithholdingReports {
    /** A peer that is still in an earlier epoch drops a report. */
    private static final long REPETITION_INTERVAL_MILLIS = 1000;

    private final CoreContext context;
    private final IntPredicate isWithholdingHere;
    /** By validator, its latest report. */
    private final BitSet[] reports;

    private long repetitionMillis;
    /** By creator, the reports that name it. */
    private final int[] reportCounts;

    /** @param isWithholdingHere true for a creator that has recently omitted this validator */
    public WithholdingReports(CoreContext context, IntPredicate isWithholdingHere) {
        this.context = context;
        this.isWithholdingHere = isWithholdingHere;
        reportCounts = new int[context.getValidatorCount()];
        reports = new BitSet[reportCounts.length];
        Arrays.fill(reports, new BitSet());
    }

    /** True if a majority reports creator. f liars need another sixth of the validators for that. */
    public boolean isWithholding(int creator) {
        return 2 * reportCounts[creator] > reports.length && creator != context.getOwnIndex();
    }

    public boolean isReportedBy(int peer, int creator) {
        return reports[peer].get(creator);
    }

    public void handleReport(int peer, WithholdingReport report) {
        BitSet creators = report.creators().get(0, reports.length);
        reports[peer].stream().forEach(creator -> reportCounts[creator]--);
        creators.stream().forEach(creator -> reportCounts[creator]++);
        reports[peer] = creators;
    }

    /** The peer may have restarted, or lost a report. */
    public void handlePeerConnected(int peer) {
        context.ports().network().send(peer, new WithholdingReport(reports[context.getOwnIndex()]));
    }

    /** Call when packets go to every peer anyway. */
    public void sendReportIfDue() {
        BitSet creators = new BitSet();
        for (int creator = 0; creator < reports.length; creator++) {
            creators.set(creator, isWithholdingHere.test(creator));
        }
        if (!creators.equals(reports[context.getOwnIndex()])
                || (!creators.isEmpty() && context.getNowMillis() >= repetitionMillis)) {
            repetitionMillis = context.getNowMillis() + REPETITION_INTERVAL_MILLIS;
            WithholdingReport report = new WithholdingReport(creators);
            handleReport(context.getOwnIndex(), report);
            context.ports().network().broadcast(report);
        }
    }
}
