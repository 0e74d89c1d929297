import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

test("the packed package can be imported, with its types, for Node, for CommonJS and for browsers", (t) => {
  // Under this package, so that `ws` is found without the network.
  const home = mkdtempSync(join("build", "packed-"));
  t.after(() => rmSync(home, { recursive: true }));
  const run = (cwd: string, program: string, ...args: string[]) =>
    execFileSync(program, args, { cwd, encoding: "utf8" });

  const tarball = run(".", "npm", "pack", "--silent", "--ignore-scripts", "--pack-destination", home).trim();
  const installed = join(home, "node_modules/@unzoned/client");
  mkdirSync(installed, { recursive: true });
  run(".", "tar", "-xzf", join(home, tarball), "-C", installed, "--strip-components=1");
  assert.deepEqual(readdirSync(installed).sort(), ["LICENSE", "README.md", "dist", "package.json", "src"]);

  writeFileSync(join(home, "package.json"), '{"type": "module"}');
  writeFileSync(
    join(home, "use.ts"),
    'import { connect } from "@unzoned/client"; console.log(connect.name);',
  );
  run(home, "tsc", "--strict", "--module", "nodenext", "--target", "es2022", "--types", "ws", "use.ts");
  assert.equal(run(home, "node", "use.js").trim(), "connect");
  writeFileSync(
    join(home, "old.cts"),
    'import client = require("@unzoned/client"); console.log(client.connect.name);',
  );
  run(home, "tsc", "--strict", "--module", "node16", "--target", "es2022", "--types", "ws", "old.cts");
  // Only the newest releases of Node can require a module, and tools such as Jest cannot.
  const asOlderNodes = ["--no-experimental-require-module"].filter((it) =>
    process.allowedNodeEnvironmentFlags.has(it),
  );
  assert.equal(run(home, "node", ...asOlderNodes, "old.cjs").trim(), "connect");
  run(installed, "node", "dist/index.js");
});
