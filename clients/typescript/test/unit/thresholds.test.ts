/** How many validators it takes to convince a client. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { Claims } from "../../src/cluster/claims.js";
import { LoadMonitor } from "../../src/routing/load-monitor.js";
import type { Supply } from "../../src/routing/route.js";
import { createGenesisCommittee } from "../../src/wire/epoch.js";
import { createApiError } from "../support/fake-validator.js";
import { createGenesis } from "../support/fixtures.js";

test("an error needs f + 1 validators, a quorum or all, and a repeated or foreign claim adds none", () => {
  const committee = createGenesisCommittee(createGenesis(10));
  const expectedCounts = {
    REVOKED: 4,
    FORBIDDEN: 4,
    BAD_SIGNATURE: 4,
    NOT_ENROLLED: 7,
    PRUNED: 10,
    UNAVAILABLE: Infinity,
  };
  for (const [code, expectedCount] of Object.entries(expectedCounts)) {
    const claims = new Claims();
    for (let index = 0; index < 10; index++) {
      [index, index, 10 + index].forEach((validatorIndex) => claims.recordError(validatorIndex, createApiError(code)));
      assert.equal(claims.findProvenError(committee)?.code, index + 1 >= expectedCount ? code : undefined);
    }
  }
});

test("an overload needs a wait, two claims, and more claims than other statements", () => {
  const cases: [waitMillis: number, supplies: Supply[], isOverloaded: boolean][] = [
    [700, ["OVERLOADED", "OVERLOADED", "SCARCE"], true],
    [700, ["OVERLOADED", "OVERLOADED", "LAGGING", "LAGGING"], true],
    [699, ["OVERLOADED", "OVERLOADED"], false],
    [700, ["OVERLOADED"], false],
    [700, ["OVERLOADED", "OVERLOADED", "SCARCE", "STANDING"], false],
  ];
  for (const [waitMillis, supplies, isOverloaded] of cases) {
    const load = new LoadMonitor();
    load.recordWait(0, waitMillis, supplies);
    assert.deepEqual([load.isOverloaded(1_999), load.isOverloaded(2_000)], [isOverloaded, false]);
  }
});
