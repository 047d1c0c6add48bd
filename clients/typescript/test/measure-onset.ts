/** Prints the latency and the duplicates at a fault's onset, in virtual time. Arguments: gateway count, a pattern for the scenarios' names. */
import { type OnsetScenario, measureOnset } from "./support/fault-onset.js";

const [gatewayCount = "90", pattern = ""] = process.argv.slice(2);
const BASE: OnsetScenario = {
  gatewayCount: Number(gatewayCount),
  ratesPerSecond: [4],
  faults: { isCensoring: true },
  initialLatencyMillis: 600,
  onsetLatencyMillis: 1_400,
  windowCount: 3,
};
const SCENARIOS: Record<string, Partial<OnsetScenario>> = {
  "no fault": { faults: {}, onsetLatencyMillis: 600 },
  "slower, no fault": { faults: {} },
  "censors, not slower": { onsetLatencyMillis: 600 },
  censors: {},
  "censors without receipts": { faults: { isCensoring: true, isWithholding: true } },
  frozen: { faults: { isFrozen: true } },
  "censors, 0.5/s": { ratesPerSecond: [0.5], gatewayCount: 3 * BASE.gatewayCount },
  "censors, 50/s": { ratesPerSecond: [50], gatewayCount: BASE.gatewayCount / 3 },
};

for (const [name, overrides] of Object.entries(SCENARIOS).filter(([name]) => name.match(pattern))) {
  const { onset, windows } = await measureOnset({ ...BASE, ...overrides });
  const cells = [onset, ...windows].map(
    ({ p99Millis, latePercent, duplicatePercent, refusedCount }) =>
      `p99=${p99Millis} late=${latePercent}% duplicates=${duplicatePercent}% refused=${refusedCount}`,
  );
  console.log([name, ...cells].join(" | "));
}
