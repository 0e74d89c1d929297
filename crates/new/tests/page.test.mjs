// Makes a new game, and plays its page in headless Chromium, through a restart of `dev`. Run it with `make test-web`.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { on, once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createRequire } from "node:module";
import { createServer } from "node:net";
import { join } from "node:path";
import { test } from "node:test";

const { chromium } = createRequire(new URL("../../../games/tidefall/web/", import.meta.url))("playwright-core");
const binaries = process.env.UNZONED_BINARIES;
const running = new Set();

/** Resolves with the program and the first port that it prints. It has its own group, since npm starts others. */
async function start(cwd, program, ...words) {
  const child = spawn(program, words, { cwd, detached: true });
  running.add(child);
  child.stderr.on("data", (chunk) => child.stdout.emit("data", chunk));
  let printed = "";
  child.once("exit", () => child.stdout.listenerCount("error") && child.stdout.emit("error", new Error(printed)));
  for await (const [chunk] of on(child.stdout, "data")) {
    const port = /127\.0\.0\.1:(\d+)\//.exec((printed += chunk))?.[1];
    if (port) return { child, port };
  }
}

async function stop(child) {
  running.delete(child);
  if (child.exitCode !== null) return;
  process.kill(-child.pid);
  await once(child, "exit");
}

/** Not the usual ones, which another test's `dev` may be about to take. */
async function freePorts() {
  const servers = [0, 1].map(() => createServer().listen(0, "127.0.0.1"));
  await Promise.all(servers.map((server) => once(server, "listening")));
  const ports = servers.map((server) => server.address().port);
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  return [`--port=${ports[0]}`, `--admin-port=${ports[1]}`];
}

test("a new game's page shows each player's digging to the other", { timeout: 600_000 }, async (t) => {
  const parent = mkdtempSync(join(binaries, "new-"));
  const [game, web, dig] = [join(parent, "game"), join(parent, "game/web"), join(binaries, "dig")];
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM || undefined });
  t.after(async () => {
    await Promise.all([browser.close(), ...Array.from(running, stop)]);
    rmSync(parent, { recursive: true });
  });
  execFileSync(join(binaries, "unzoned-new"), [game]);
  execFileSync(dig, ["types", "--out", "game.ts", "--check"], { cwd: web });
  execFileSync("npm", ["install", "--no-audit", "--no-fund"], { cwd: web });
  execFileSync("npm", ["run", "--silent", "check"], { cwd: web, stdio: "inherit" });

  const ports = await freePorts();
  const [dev, site] = [await start(game, dig, "dev", ...ports), await start(web, "npm", "start")];
  const visit = async (name) => {
    const page = await browser.newPage();
    page.setDefaultTimeout(60_000);
    await page.goto(`http://127.0.0.1:${site.port}/?port=${dev.port}&as=${name}`);
    await page.getByText(`${name} has 0 gold`).waitFor();
    return page;
  };
  const [ann, bob] = [await visit("ann"), await visit("bob")];
  await ann.getByLabel("Dig at 3,4").click();
  await ann.getByText("ann has 10 gold").waitFor();
  await bob.locator(".dug").click();
  await bob.getByText("ann got here first").waitFor();

  await stop(dev.child);
  await bob.getByLabel("Dig at 0,0").click();
  await start(game, dig, "dev", ...ports);
  await bob.getByText("bob has 10 gold").waitFor();
  await ann.locator(".dug").nth(1).waitFor();
  assert.equal(await ann.locator(".dug").count(), 2);
});
