/**
 * Independent gateways among 64 validators, in virtual time, when f of those fail and the others become slower. Each gateway has its
 * own fake cluster, so resends do not lengthen the latency.
 */
import assert from "node:assert/strict";
import { mock } from "node:test";
import type { ClientError } from "../../src/index.js";
import { BlsPublicKey } from "../../src/wire/bls.js";
import { computeFaultBound } from "../../src/wire/epoch.js";
import { FakeCluster, encodeBitSet } from "./fake-cluster.js";
import type { Faults } from "./fake-validator.js";

const VALIDATOR_COUNT = 64;
const BLOCK_INTERVAL_MILLIS = 100;
/** Until all links are open. */
const IDLE_MILLIS = 14_000;
const WARM_UP_MILLIS = 10_000;
const WINDOW_MILLIS = 10_000;

export interface OnsetScenario {
  gatewayCount: number;
  /** The gateways' rates cycle through these. */
  ratesPerSecond: number[];
  /** Those of every third validator from the onset on. */
  faults: Faults | ((faultyIndexes: number[]) => Faults);
  /** The mean time from an envelope's arrival at an honest validator to its block, before the onset. It varies by 20% each way. */
  initialLatencyMillis: number;
  onsetLatencyMillis: number;
  /** The share of that time that follows the block's timestamp. */
  decisionShare: number;
  reportsActivity: boolean;
  /** The 10 s windows to measure. */
  windowCount: number;
}

export const STANDARD_SCENARIO: OnsetScenario = {
  gatewayCount: 45,
  ratesPerSecond: [4],
  faults: { isCensoring: true },
  initialLatencyMillis: 600,
  onsetLatencyMillis: 1_400,
  // As measured on 64 hosts with staged payloads.
  decisionShare: 0.6,
  reportsActivity: true,
  windowCount: 3,
};

/** Censors whose reports list the validators that isListed accepts, given whether each is faulty. */
export function createReportingFaults(isSilent: boolean, isListed: (index: number, isFaulty: boolean) => boolean) {
  return (faultyIndexes: number[]): Faults => {
    const activeValidators = encodeBitSet(VALIDATOR_COUNT, (index) => isListed(index, faultyIndexes.includes(index)));
    const alterReply = (name: string, reply: object) => [
      name === "GetGatewayStatus" ? { ...reply, activeValidators } : reply,
    ];
    return { isCensoring: true, isSilent, alterReply };
  };
}

export interface WindowSummary {
  p50Millis: number;
  p99Millis: number;
  maxMillis: number;
  /** The share of the instructions that took over 3 s. */
  latePercent: number;
  /** Per 100 instructions, the copies that honest validators received besides the first. */
  duplicatePercent: number;
  refusedCount: number;
}

interface Sample {
  /** Absent for a refused instruction. */
  sequence: bigint | undefined;
  /** Since the onset. */
  startMillis: number;
  latencyMillis: number;
  duplicateCount: number;
}

async function runGateway(scenario: OnsetScenario, gatewayIndex: number): Promise<Sample[]> {
  const cluster = new FakeCluster({ after() {} }, VALIDATOR_COUNT, gatewayIndex, {}, BLOCK_INTERVAL_MILLIS);
  const { clock, environment, validators } = cluster;
  cluster.ledger.hasSignatures = false;
  cluster.reportsActivity = scenario.reportsActivity;
  cluster.idleBlockIntervalMillis = 0;
  const onsetMillis = IDLE_MILLIS + WARM_UP_MILLIS;
  for (const [index, validator] of validators.entries()) {
    validator.roundTripMillis = index === 0 ? 2 : 2 + 140 * environment.drawRandom();
    validator.drawOrderingMillis = () =>
      (clock.getMillis() < onsetMillis ? scenario.initialLatencyMillis : scenario.onsetLatencyMillis) *
        (0.8 + 0.4 * environment.drawRandom()) -
      BLOCK_INTERVAL_MILLIS / 2;
  }
  cluster.getDecisionMillis = () => {
    const [initialMillis, finalMillis] = [scenario.initialLatencyMillis, scenario.onsetLatencyMillis];
    const latencyMillis = Math.min(Math.max(clock.getMillis() - onsetMillis, initialMillis), finalMillis);
    return scenario.decisionShare * latencyMillis;
  };
  const faulty = validators
    .filter((_validator, index) => (index + gatewayIndex) % 3 === 0)
    .slice(0, computeFaultBound(VALIDATOR_COUNT));
  const faults =
    typeof scenario.faults === "function"
      ? scenario.faults(faulty.map((validator) => validators.indexOf(validator)))
      : scenario.faults;
  clock.startTimer(onsetMillis, () => faulty.forEach((validator) => validator.setFaults(faults)));
  const gateway = await cluster.openGateway();
  const ratePerSecond = scenario.ratesPerSecond[Math.floor(gatewayIndex / 3) % scenario.ratesPerSecond.length]!;
  const submitPayload = async (startMillis: number) => {
    await clock.waitForDelay(startMillis - clock.getMillis());
    const sequence = await gateway.submit({ payload: Buffer.alloc(300) }).then(
      (outcome) => (assert.equal(outcome.status, "final"), outcome.sequence),
      (error: ClientError) => void assert.equal(error.code, "OVERLOADED"),
    );
    return { sequence, startMillis: startMillis - onsetMillis, latencyMillis: clock.getMillis() - startMillis };
  };
  const outcomes = [];
  const drawGapMillis = () => (-1_000 * Math.log(1 - environment.drawRandom())) / ratePerSecond;
  const endMillis = onsetMillis + scenario.windowCount * WINDOW_MILLIS;
  for (let startMillis = IDLE_MILLIS + drawGapMillis(); startMillis < endMillis; startMillis += drawGapMillis()) {
    outcomes.push(submitPayload(startMillis));
  }
  const results = await cluster.waitForResult(Promise.all(outcomes), endMillis + 60_000).finally(() => gateway.close());
  const copyCounts = new Map<bigint | undefined, number>();
  for (const validator of validators.filter(({ faults }) => Object.keys(faults).length === 0)) {
    validator.receivedContents.forEach(({ sequence }) => copyCounts.set(sequence, (copyCounts.get(sequence) ?? 0) + 1));
  }
  return results.map((result) => ({ ...result, duplicateCount: (copyCounts.get(result.sequence) ?? 1) - 1 }));
}

function summarizeWindow(samples: Sample[]): WindowSummary {
  const latencies = samples.map((sample) => Math.round(sample.latencyMillis)).sort((left, right) => left - right);
  const computePercent = (count: number) => Math.round((1_000 * count) / samples.length) / 10;
  return {
    p50Millis: latencies[Math.floor(0.5 * latencies.length)]!,
    p99Millis: latencies[Math.floor(0.99 * latencies.length)]!,
    maxMillis: latencies.at(-1)!,
    latePercent: computePercent(latencies.filter((latency) => latency > 3_000).length),
    refusedCount: samples.filter((sample) => sample.sequence === undefined).length,
    duplicatePercent: computePercent(samples.reduce((sum, sample) => sum + sample.duplicateCount, 0)),
  };
}

/** Returns a summary of the first 2 s, and one of each window. */
export async function measureOnset(scenario: OnsetScenario) {
  const verification = mock.method(BlsPublicKey.prototype, "isValidSignature", () => true);
  const samples: Sample[] = [];
  try {
    for (let gatewayIndex = 0; gatewayIndex < scenario.gatewayCount; gatewayIndex++) {
      samples.push(...(await runGateway(scenario, gatewayIndex)));
      verification.mock.resetCalls();
    }
  } finally {
    verification.mock.restore();
  }
  const summarizeRange = (fromMillis: number, durationMillis: number) =>
    summarizeWindow(
      samples.filter(({ startMillis }) => startMillis >= fromMillis && startMillis < fromMillis + durationMillis),
    );
  return {
    onset: summarizeRange(0, 2_000),
    windows: Array.from({ length: scenario.windowCount }, (_value, index) =>
      summarizeRange(index * WINDOW_MILLIS, WINDOW_MILLIS),
    ),
  };
}
