/** One fake validator's credit, by docs/grpc-api.md. It fails the test if a client sends more than it was told. */
import assert from "node:assert/strict";
import { addAbortListener } from "../../src/clock.js";
import type { Supply } from "../../src/routing/route.js";
import type { SubmitRequest, SubmitResponse } from "../../src/transport/channel.js";
import type { VirtualClock } from "./virtual-clock.js";

const STANDING_CREDIT = 16 << 10;

export class FakeCredit {
  /** Without one, the validator knows no credit. */
  private supply: Supply | undefined = "STANDING";
  private costPerSecond = 0;
  private nextGrantMillis = 0;
  private reportedInitialCredit = 0;
  private readonly grantors = new Set<() => void>();
  batchMillis = 0;
  readonly requests: SubmitRequest[] = [];

  constructor(private readonly clock: VirtualClock) {}

  /** @param costPerSecond what it grants while the supply is not STANDING */
  setSupply(supply: Supply | undefined, costPerSecond = 0): void {
    this.supply = supply;
    this.costPerSecond = costPerSecond;
    this.grantors.forEach((grantCredit) => grantCredit());
  }

  forgetRequests(): void {
    this.grantors.clear();
  }

  getInitialCredit(): string | undefined {
    const credit = this.supply === undefined ? Infinity : this.supply === "STANDING" ? STANDING_CREDIT : 0;
    this.reportedInitialCredit = credit;
    return credit === Infinity ? undefined : `${credit}`;
  }

  openStream(sendCredit: (credit: SubmitResponse["credit"]) => void, signal: AbortSignal) {
    const client = { limit: this.reportedInitialCredit, sentCost: 0, isGrant: false, creditMillis: 0 };
    let receivedCost = 0;
    let requestedCost = 0;
    let statedSupply: Supply | undefined;
    let cancelTimer = () => {};
    const sendLimit = (cost: number) =>
      sendCredit({
        limit: `${receivedCost + cost}`,
        supply: (statedSupply = this.supply!),
        batchMillis: this.batchMillis,
      });
    const grantCredit = () => {
      cancelTimer();
      const waitMillis = this.nextGrantMillis - this.clock.getMillis();
      if (this.supply === "STANDING") {
        sendLimit(Math.max(STANDING_CREDIT, requestedCost));
        requestedCost = 0;
      } else if (requestedCost > 0 && this.costPerSecond > 0 && waitMillis <= 0) {
        const cost = Math.ceil(Math.min(requestedCost, this.costPerSecond / 4));
        this.nextGrantMillis = this.clock.getMillis() + (1_000 * cost) / this.costPerSecond;
        requestedCost = 0;
        sendLimit(cost);
      } else if (this.supply !== undefined) {
        if (statedSupply !== this.supply) {
          sendLimit(0);
        }
        if (requestedCost > 0 && waitMillis > 0) {
          cancelTimer = this.clock.startTimer(waitMillis, grantCredit);
        }
      }
    };
    const grantIfRequested = () => requestedCost > 0 && grantCredit();
    this.grantors.add(grantIfRequested);
    addAbortListener(signal, () => (this.grantors.delete(grantIfRequested), cancelTimer()));
    return {
      /** At the moment when the client writes it. */
      checkRequest: (request: SubmitRequest, costs: number[]) => {
        assert.ok(request.creditRequest !== undefined);
        this.requests.push(request);
        for (const cost of costs) {
          assert.ok(client.sentCost < client.limit, `sentCost=${client.sentCost} has reached limit=${client.limit}`);
          assert.ok(!client.isGrant || this.clock.getMillis() - client.creditMillis <= 1_000, "the grant has expired");
          client.sentCost += cost;
        }
        client.limit = client.isGrant ? 0 : client.limit;
      },
      receiveRequest: (request: SubmitRequest, costs: number[]) => {
        receivedCost += costs.reduce((sum, cost) => sum + cost, 0);
        requestedCost = request.creditRequest!.cost;
        grantCredit();
      },
      /** At the moment when the client reads it. */
      recordResponse: ({ credit }: SubmitResponse) => {
        if (credit !== null) {
          Object.assign(client, {
            limit: Number(credit.limit),
            isGrant: credit.supply !== "STANDING",
            creditMillis: this.clock.getMillis(),
          });
        }
      },
    };
  }
}
