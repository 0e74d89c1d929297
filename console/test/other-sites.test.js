// What a hostile page can make a real browser do to an admin port that needs no token, as that of `dev`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { chromium } from "playwright-core";

const binaries = process.env.UNZONED_BINARIES;
const world = mkdtempSync(join(binaries, "other-sites-"));
const cluster = (...args) => execFileSync(join(binaries, "tidefall"), ["cluster", ...args, "--dir", world]);
const site = createServer((_, response) => response.setHeader("content-type", "text/html").end("<p>Hello"));
let admin, browser;

before(async () => {
  cluster("up", "--nodes", "1");
  admin = JSON.parse(readFileSync(join(world, "cluster.json"), "utf8")).nodes[0].admin;
  await once(site.listen(0, "127.0.0.1"), "listening");
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM || undefined,
    args: ["--disable-gpu", "--no-proxy-server", "--host-resolver-rules=MAP hostile.example 127.0.0.1"],
  });
});

after(async () => {
  await browser?.close();
  site.close();
  cluster("down");
  rmSync(world, { recursive: true });
});

/** The status with which the admin port answers, when a page at `host` does `act`. */
async function answerTo(host, act) {
  const page = await browser.newPage();
  await page.goto(`http://${host}:${site.address().port}/`);
  const answer = page.waitForResponse((response) => response.url().startsWith(admin));
  await page.evaluate(act, admin);
  return (await answer).status();
}

test("a page elsewhere, even on another port of this machine, can post no form and only link to the console", async () => {
  for (const host of ["hostile.example", "127.0.0.1"]) {
    const post = (admin) => {
      document.body.innerHTML = `<form method="post" action="${admin}/record"></form>`;
      document.forms[0].submit();
    };
    assert.equal(await answerTo(host, post), 403);
    assert.equal(await answerTo(host, (admin) => void (location = `${admin}/status`)), 403);
    assert.equal(await answerTo(host, (admin) => void (location = `${admin}/`)), 200);
  }
});

test("a stranger's name that points at the port gets nothing", async () => {
  const page = await browser.newPage();
  assert.equal((await page.goto(`${admin.replace("127.0.0.1", "hostile.example")}/status`)).status(), 403);
  assert.equal((await page.goto(`${admin}/status`)).status(), 200);
});
