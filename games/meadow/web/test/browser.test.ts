// Plays the page in headless Chromium, on three real nodes, beside a shepherd who plays from Node.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { test } from "node:test";

import { connect } from "@unzoned/client";
import { chromium } from "playwright-core";

import type { Game } from "../src/game.js";

const { UNZONED_BINARIES: binaries, SCREENSHOT: screenshot } = process.env;
assert(binaries, "run this through `make test-web`");

test(
  "a shepherd in a browser sees sheep, and is seen to arrive, walk and hide",
  { timeout: 180_000 },
  async (t) => {
    const folder = await mkdtemp(join(binaries, "world-"));
    const cluster = (...words: string[]) =>
      execFileSync(join(binaries, "meadow"), ["cluster", ...words, "--dir", folder]);
    t.after(() => rm((cluster("down"), folder), { recursive: true }));
    cluster("up", "--nodes", "3", "--timeout-s", "100");
    const { nodes } = JSON.parse(await readFile(join(folder, "cluster.json"), "utf8"));
    const url: string = nodes[0].url;

    const bob = await connect<Game>({ urls: [url], token: "dev:bob" });
    t.after(() => bob.close());
    const [own, seen] = [await bob.call("arrive", { x: 0, y: 200 }), new EventEmitter()];
    const note = (what: string) => (member: { id: number; look: object | string }) =>
      void (member.id !== own && "Shepherd" in Object(member.look) && seen.emit(what, member));
    bob.near("meadow", "bob", { onEnter: note("entered"), onChange: note("changed"), onLeave: note("left") });
    const after = async (what: string, deed: Promise<unknown>) =>
      (await Promise.all([once(seen, what), deed]))[0][0];

    const browser = await chromium.launch({
      executablePath: process.env.CHROMIUM || undefined,
      args: ["--disable-gpu"],
    });
    t.after(() => browser.close());
    const page = await browser.newPage();
    const site = createServer(({ url = "" }, response) => {
      const path = url.startsWith("/?") ? "index.html" : `.${new URL(url, "http://x").pathname}`;
      response.setHeader("content-type", path.endsWith(".js") ? "text/javascript" : "text/html");
      void readFile(path).then(
        (body) => response.end(body),
        () => response.writeHead(404).end(),
      );
    });
    t.after(() => site.close());
    await once(site.listen(0, "127.0.0.1"), "listening");
    const address = `http://127.0.0.1:${(site.address() as AddressInfo).port}/?name=ann&node=${url}`;

    assert.deepEqual((await after("entered", page.goto(address))).look, {
      Shepherd: { name: "ann", hiding: false },
    });
    await page.getByText(/\d\d in sight/).waitFor();
    assert((await after("changed", page.locator("canvas").click({ position: { x: 250, y: 296 } }))).x < 0);
    if (screenshot) await page.screenshot({ path: screenshot });
    assert.equal((await after("left", page.getByLabel("Hide").check())).look.Shepherd.name, "ann");
  },
);
