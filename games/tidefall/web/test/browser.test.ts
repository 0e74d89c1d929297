// Plays the page in headless Chromium, on three real nodes with the simulated players. The tests share one
// world and run in order. Set SCREENSHOT to a file's name to get a picture of the last.

import assert from "node:assert/strict";
import { mkdtemp, rm } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { type Browser, type Page, chromium } from "playwright-core";

import { launchBots } from "../src/host/bots.js";
import { Cluster } from "../src/host/cluster.js";
import { type Site, serve } from "../src/host/site.js";

const { UNZONED_BINARIES: binaries, SCREENSHOT: screenshot } = process.env;
assert(binaries, "run this through `make test-web`");
const executablePath = process.env.CHROMIUM || undefined;

const errors: Error[] = [];
let folder: string, cluster: Cluster, site: Site, browser: Browser, page: Page;
let stopBots: () => Promise<void>;

before(async () => {
  folder = await mkdtemp(join(binaries, "world-"));
  cluster = new Cluster(binaries, folder);
  await cluster.up();
  await cluster.seed();
  stopBots = await launchBots((await cluster.nodes()).map((node) => node.url));
  site = await serve(cluster, 0);
  browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
  page = await visit();
});

after(async () => {
  await browser?.close();
  site?.close();
  await stopBots?.();
  await cluster.down();
  await rm(folder, { recursive: true });
});

async function visit(): Promise<Page> {
  const page = await browser.newPage({ viewport: { width: 1360, height: 780 } });
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => errors.push(error));
  await page.goto(site.address);
  await page.getByText("enters Amber Shoals").waitFor();
  await page.locator("nav [aria-current=true]").waitFor();
  await shows("#ships", /\d\d/, page);
  return page;
}

function shows(selector: string, text: string | RegExp, on = page): Promise<void> {
  return on.locator(selector, { hasText: text }).first().waitFor();
}

async function say(text: string, on = page): Promise<void> {
  await on.getByLabel("Chat").fill(text);
  await on.keyboard.press("Enter");
}

test("a player strikes, fires a broadside and hits the boss, and each hit earns one xp", async () => {
  await page.click("#strike");
  await shows("#xp", /^1$/);
  await page.keyboard.press("b");
  await shows("#xp", /^5$/);
  await page.click("#raid");
  await shows("#xp", /^6$/);
});

test("a player trades with another ship", async () => {
  await page.click("#buy");
  await shows("#notice", /You bought the .* for 50 gold/);
});

test("a player bids, and has the lot settled", async () => {
  const lot = page.locator("#lots li").first();
  // A simulated player may outbid us between the two clicks, and then the second is another bid.
  for (let clicks = 0; !/Going|won/.test((await page.textContent("#notice"))!); clicks++) {
    assert(clicks < 200, "the player never led");
    await lot.getByRole("button").click();
  }
  await shows("#notice", /won the/);
});

test("chat reaches another person in the sector, as text", async () => {
  const other = await visit();
  await say("<i>Ahoy</i>", other);
  await shows("#chat li", "<i>Ahoy</i>");
  await other.getByRole("button", { name: "Jade Sound" }).click();
  await shows("#chat li", "enters Jade Sound", other);
  await other.close();
});

test("another site cannot kill a node", async () => {
  const headers = { origin: "http://example.com" };
  assert.equal((await fetch(`${site.address}/kill/n1`, { method: "POST", headers })).status, 403);
});

test("play goes on when the player's node is killed, and every order counts once", async () => {
  await shows("#nodes .mine", "n1");
  await page.locator("#nodes .mine button").click();
  for (let order = 0; order < 20; order++) await page.keyboard.press("r");
  await say("Still afloat!");
  await shows("#nodes .dead", "n1");
  await shows("#story", /The same session went on at n[23]/);
  await shows("#chat li", "Still afloat!");
  await shows("#xp", /^26$/);
  assert.equal(await page.locator("#chat li", { hasText: "Still afloat!" }).count(), 1);

  if (screenshot) await photograph(screenshot);
  const newcomer = await visit();
  assert.doesNotMatch((await newcomer.textContent("#story"))!, /Looking for a node/);
  await newcomer.close();
  await page.locator("#nodes .dead button").click();
  await page.locator("#nodes .dead").waitFor({ state: "detached" });
});

test("the page has thrown nothing, and no gold or item was made or lost", async () => {
  await page.close();
  await stopBots();
  assert.deepEqual(errors, []);
  await cluster.audit();
});

/** Waits for some chat to gather, and catches a broadside in the air. */
async function photograph(path: string): Promise<void> {
  await page.locator("#chat li").nth(17).waitFor();
  await say("There goes n1. Sail on!");
  await page.getByLabel("Chat").blur();
  await page.locator("#lots button").first().click();
  await page.mouse.click(330, 400);
  await page.waitForTimeout(900);
  await page.keyboard.press("b");
  await page.waitForTimeout(120);
  await page.screenshot({ path, quality: 90 });
}
