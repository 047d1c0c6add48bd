/** Many gateways when the cluster becomes slower, with and without censors. test/measure-onset.ts has larger runs. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { type OnsetScenario, STANDARD_SCENARIO, createReportingFaults, measureOnset } from "../support/fault-onset.js";

const CENSOR_SCENARIOS: Record<string, Partial<OnsetScenario>> = {
  "f validators censor": {},
  "f validators censor, and the delay precedes the blocks' timestamps": { decisionShare: 0.2, gatewayCount: 24 },
  "f censors report a quorum that includes them": {
    faults: createReportingFaults(false, (index, isFaulty) => isFaulty || index < 32),
  },
  "f validators censor gateways that rarely pay": { ratesPerSecond: [0.5], gatewayCount: 36 },
};

for (const [description, overrides] of Object.entries(CENSOR_SCENARIOS)) {
  test(`keeps its p99 within 3 s when the latency rises to 1.4 s and ${description}`, async () => {
    const { windows } = await measureOnset({ ...STANDARD_SCENARIO, gatewayCount: 12, windowCount: 1, ...overrides });
    assert.ok(windows[0]!.p99Millis <= 3_000 && windows[0]!.refusedCount === 0, JSON.stringify(windows));
  });
}

for (const [onsetLatencyMillis, windowCount, maxDuplicatePercent] of [
  [1_400, 2, 1],
  [2_500, 3, 15],
] as const) {
  test(`stops resending to validators that have slowed down to onsetLatencyMillis=${onsetLatencyMillis}`, async () => {
    const scenario = { ...STANDARD_SCENARIO, gatewayCount: 6, faults: {}, onsetLatencyMillis, windowCount };
    const { windows } = await measureOnset(scenario);
    assert.ok(windows.at(-1)!.duplicatePercent <= maxDuplicatePercent, JSON.stringify(windows));
  });
}

for (const [description, faults] of Object.entries({
  "are down": { isDown: true },
  "are frozen": { isFrozen: true },
  "are silent, and censor": { isCensoring: true, isSilent: true },
  "are silent, censor, and report each other as active": createReportingFaults(true, () => true),
})) {
  test(`hardly duplicates an envelope while f validators ${description}`, async () => {
    const { onset, windows } = await measureOnset({ ...STANDARD_SCENARIO, gatewayCount: 12, windowCount: 1, faults });
    assert.ok(onset.duplicatePercent <= 20 && windows[0]!.p99Millis <= 3_000, JSON.stringify([onset, windows]));
  });
}

test("leaves a censor that reports a pause, or itself as one of only a quorum", async () => {
  for (const activeValidators of [Buffer.alloc(0), Buffer.from("ffffffffff070000", "hex")]) {
    const faults = {
      isCensoring: true,
      alterReply: (_name: string, reply: object) => [{ ...reply, activeValidators }],
    };
    const { windows } = await measureOnset({ ...STANDARD_SCENARIO, gatewayCount: 12, windowCount: 1, faults });
    assert.ok(windows[0]!.p99Millis <= 3_000, JSON.stringify(windows));
  }
});

const SLOW_CLUSTER_ISSUE = "docs/known-issues.md: the first timeout and one latency exceed 3 s";

test(
  "keeps its p99 within 3 s when f validators begin to censor in a slow cluster",
  { todo: SLOW_CLUSTER_ISSUE },
  async () => {
    const latencies = { initialLatencyMillis: 1_800, onsetLatencyMillis: 1_800 };
    const { windows } = await measureOnset({ ...STANDARD_SCENARIO, gatewayCount: 6, windowCount: 1, ...latencies });
    assert.ok(windows[0]!.p99Millis <= 3_000, JSON.stringify(windows));
  },
);
