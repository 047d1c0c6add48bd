import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const SOURCE_DIRECTORY = fileURLToPath(new URL("../../../src", import.meta.url));

test("no module imports itself, also not through others or only for a type", () => {
  const checkedFiles = new Set<string>();
  const checkFile = (file: string, importers: string[]) => {
    assert.ok(!importers.includes(file), `importCycle=${[...importers, file]}`);
    if (!checkedFiles.has(file)) {
      for (const [, path] of readFileSync(join(SOURCE_DIRECTORY, file), "utf8").matchAll(/ from "(\..*)\.js";/g)) {
        checkFile(join(dirname(file), `${path}.ts`), [...importers, file]);
      }
      checkedFiles.add(file);
    }
  };
  checkFile("index.ts", []);
  const allFiles = readdirSync(SOURCE_DIRECTORY, { encoding: "utf8", recursive: true }).filter((file) =>
    file.endsWith(".ts"),
  );
  assert.deepEqual([...checkedFiles].sort(), allFiles.sort());
});
