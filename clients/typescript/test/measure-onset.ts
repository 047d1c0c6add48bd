/** Prints the latency and the duplicates at a fault's onset, in virtual time. Arguments: gateway count, a pattern for the scenarios' names. */
import { type OnsetScenario, STANDARD_SCENARIO, createReportingFaults, measureOnset } from "./support/fault-onset.js";

const [gatewayCount = "45", pattern = ""] = process.argv.slice(2);
const BASE = { ...STANDARD_SCENARIO, gatewayCount: Number(gatewayCount) };
const SCENARIOS: Record<string, Partial<OnsetScenario>> = {
  "no fault": { faults: {}, onsetLatencyMillis: 600 },
  "slower, no fault": { faults: {} },
  "censors, not slower": { onsetLatencyMillis: 600 },
  censors: {},
  "censors without receipts": { faults: { isCensoring: true, isWithholding: true } },
  "silent censors": { faults: { isCensoring: true, isSilent: true } },
  "silent censors that list all": { faults: createReportingFaults(true, () => true) },
  "censors that list a false quorum": {
    faults: createReportingFaults(false, (index, isFaulty) => isFaulty || index < 32),
  },
  "censors without reports": { reportsActivity: false },
  "killed, slower to 2.2 s": { faults: { isDown: true }, onsetLatencyMillis: 2_200 },
  frozen: { faults: { isFrozen: true } },
  "slower to 2.5 s, no fault": { faults: {}, onsetLatencyMillis: 2_500 },
  "censors, 1.5 to 1.8 s": { initialLatencyMillis: 1_500, onsetLatencyMillis: 1_800 },
  "censors, slower staging": { decisionShare: 0.2 },
  "censors, 0.5/s": { ratesPerSecond: [0.5], gatewayCount: 3 * BASE.gatewayCount },
  "censors, 50/s": { ratesPerSecond: [50], gatewayCount: BASE.gatewayCount / 3 },
};

for (const [name, overrides] of Object.entries(SCENARIOS).filter(([name]) => name.match(pattern))) {
  const { onset, windows } = await measureOnset({ ...BASE, ...overrides });
  const cells = [onset, ...windows].map(
    ({ p99Millis, latePercent, duplicatePercent, refusedCount }) =>
      `${p99Millis} ms, ${latePercent}% late, ${duplicatePercent}% copies${refusedCount > 0 ? `, ${refusedCount} refused` : ""}`,
  );
  console.log([name, ...cells].join(" | "));
}
