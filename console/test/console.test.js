// Uses the console in headless Chromium. The tests share one cluster and run in order. Set SCREENSHOTS to a
// folder to get pictures.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { chromium } from "playwright-core";

import { Cluster } from "./cluster.js";
import { SILENT, enlarge } from "./large.js";

const HOSTILE = `<img src=x onerror="document.title='owned'">`;
/** An account that is seeded, but not among those who play. */
const IDLE = "399";

const cluster = new Cluster();
const errors = [];
let browser, operator, page;

before(async () => {
  await cluster.start();
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM || undefined,
    args: ["--disable-gpu"],
  });
  const httpCredentials = { username: "anybody", password: cluster.token };
  operator = await browser.newContext({
    httpCredentials,
    ignoreHTTPSErrors: true,
    viewport: { width: 1500, height: 900 },
    colorScheme: "dark",
  });
  operator.setDefaultTimeout(60_000);
  operator.on("weberror", (error) => errors.push(error.error()));
  operator.on("console", (message) => /Security Policy/.test(message.text()) && errors.push(message.text()));
  page = await visit();
});

after(async () => {
  await browser?.close();
  await cluster.stop();
});

/** With `overview`, the page is given that in place of the real one. */
async function visit(overview) {
  const page = await operator.newPage();
  if (overview) await page.route("**/api/overview", (route) => route.fulfill({ json: overview }));
  await page.goto(cluster.nodes[0].admin);
  await page.locator("main").waitFor();
  return page;
}

function shows(selector, text, on = page) {
  return on.locator(selector, { hasText: text }).first().waitFor();
}

async function inspect(key) {
  await page.getByLabel("Inspect an object").fill(key);
  await page.keyboard.press("Enter");
  await page.locator("#inspector p", { hasNotText: "Reading…" }).first().waitFor();
}

async function photograph(name, on = page) {
  const folder = process.env.SCREENSHOTS;
  if (!folder) return;
  await on.evaluate(() => scrollTo(0, 0));
  await on.screenshot({ path: join(folder, `${name}.png`), fullPage: true });
}

test("neither the page nor its answers can be had without the token", async () => {
  const stranger = (await browser.newContext({ ignoreHTTPSErrors: true })).request;
  for (const path of ["", "api/overview", "api/object?key=ship/1", "api/digest"]) {
    assert.equal((await stranger.get(`${cluster.nodes[0].admin}/${path}`)).status(), 401, path);
  }
});

test("every panel fills from a cluster under load", async () => {
  await shows("#figures div", /nodes ready\s*3 of 3/);
  await shows("#rate .legend", /committed [1-9]/);
  await shows("#latency .legend", /99th percentile [\d.]+ m?s/);
  await shows("#log .legend", /sync [\d.]+ m?s/);
  await shows("#tasks td", "strike");
  for (const panel of ["hottest", "most-moved", "longest", "slowest", "most-retried"]) {
    await shows(`#${panel} a`, /./);
  }
  await shows("#tasks tr", /strike\s*[\d.]+%\s*[\d.]+ ms\s*[\d.]+ m?s/);
  assert.equal(await page.locator("#nodes .tiles span").count(), 3);
  await photograph("loaded");
});

test("a node that nobody has asked before has the history too", async () => {
  const seen = (await cluster.ask("top", "history")).history.find((point) => point.per_s.committed > 0);
  const first = await (await operator.request.get(`${cluster.nodes[2].admin}/api/overview`)).json();
  assert(first.history.some((point) => point.at_s === seen.at_s && point.per_s.committed > 0));
});

test("an object opens from a table, and a session from its task", async () => {
  await page.click("#pause");
  await page.locator("#hottest a").first().click();
  await shows("#inspector dl", /owner\s*cell \d+/);
  await shows("#inspector pre", '"rev"');
  await photograph("inspector");
  await page.keyboard.press("Escape");
  await page.click("#pause");
  await page.locator('#most-retried a[title^="$s/"], #slowest a[title^="$s/"]').first().click();
  await shows("#inspector pre", '"unacknowledged"');
  await page.keyboard.press("Escape");
});

test("objects are listed in pages, opened from there, and exported", async () => {
  const prefix = page.getByLabel("How the keys begin");
  await prefix.fill("");
  await page.keyboard.press("Enter");
  await shows("#objects p", /^500 of/);
  const last = await page.locator("#objects li").last().textContent();
  await page.click("#objects [name=more]");
  await shows("#objects p", / of /);
  assert((await page.locator("#objects li").first().textContent()) > last);
  await page.click("#objects [name=back]");
  await shows("#objects p", /^500 of/);
  // Sessions and timers come and go meanwhile.
  assert((await page.locator("#objects li").first().textContent()) <= last);
  assert(await page.locator("#objects [name=back]").isHidden());

  await prefix.fill(`ship/${IDLE}`);
  await page.keyboard.press("Enter");
  await shows("#objects p", "1 of 1 keys");
  const [file] = await Promise.all([page.waitForEvent("download"), page.click("#objects [name=download]")]);
  const { stored } = await cluster.ask("inspect", `ship/${IDLE}`);
  assert.deepEqual(JSON.parse(await readFile(await file.path(), "utf8")).value, stored.value);
  await page.click("#objects li a");
  await shows("#inspector h2", `ship/${IDLE}`);
  await page.keyboard.press("Escape");
  await photograph("objects");
});

test("the command line shows the value that the page shows", async () => {
  await inspect(`ship/${IDLE}`);
  const { stored } = await cluster.ask("inspect", `ship/${IDLE}`);
  for (const more of await page.locator("#inspector pre button").elementHandles()) await more.click();
  assert.deepEqual(JSON.parse(await page.textContent("#inspector pre")), stored.value);
  await page.keyboard.press("Escape");
});

test("what a player wrote is shown as text", async () => {
  const call = (...words) =>
    cluster.run("tidefall", "call", ...words, "--as", IDLE, "--cluster", cluster.world);
  await call("sail", "sector=0", "x=1", "y=1", "chat=true");
  await call("say", `text=${HOSTILE}`);
  await inspect("@channel/sector/0");
  await shows("#inspector pre", "<img src=x onerror=");
  await page.keyboard.press("Escape");
  await inspect(HOSTILE);
  await shows("#inspector", "There is no such object.");
  assert.equal(await page.locator("#inspector :is(img, dl)").count(), 0);
  await page.keyboard.press("Escape");
});

test("the inspector leaves the search box free, takes the keyboard, and closes with no new history", async () => {
  const small = await visit();
  await small.setViewportSize({ width: 1280, height: 720 });
  const search = small.getByLabel("Inspect an object");
  await search.fill(`ship/${IDLE}`);
  await small.keyboard.press("Enter");
  await shows("#inspector dl", "owner", small);
  await search.click({ trial: true });
  await small.keyboard.press("Tab");
  assert.equal(await small.locator(":focus").textContent(), "Read again");
  const entries = () => small.evaluate(() => history.length);
  const before = await entries();
  for (let presses = 0; presses < 3; presses++) await small.keyboard.press("Escape");
  assert.deepEqual([await entries(), await small.locator(":focus").getAttribute("name")], [before, "key"]);
  await small.close();
});

test("the badge has a contrast of 4.5 to 1 in every colour, by day and by night", async () => {
  const other = await visit();
  for (const colorScheme of ["light", "dark"]) {
    await other.emulateMedia({ colorScheme });
    const contrasts = await other.evaluate(() => {
      const badge = document.getElementById("health");
      const canvas = new OffscreenCanvas(1, 1).getContext("2d");
      const brightness = (...colours) => {
        for (const colour of colours) Object.assign(canvas, { fillStyle: colour }).fillRect(0, 0, 1, 1);
        const [red, green, blue] = [...canvas.getImageData(0, 0, 1, 1).data].map(
          (it) => ((it / 255 + 0.055) / 1.055) ** 2.4,
        );
        return 0.2126 * red + 0.7152 * green + 0.0722 * blue + 0.05;
      };
      return ["good", "warn", "bad"].map((kind) => {
        badge.className = `badge ${kind}`;
        const [own, bar] = [badge, badge.parentElement].map((it) => getComputedStyle(it));
        const ratio = brightness(own.color) / brightness(bar.backgroundColor, own.backgroundColor);
        return Math.max(ratio, 1 / ratio);
      });
    });
    assert(Math.min(...contrasts) >= 4.5, `${colorScheme}: ${contrasts}`);
  }
  await other.close();
});

test("a slow handler comes first, its victims name it, and a collection's part has its name", async () => {
  const overview = await cluster.ask("top");
  const { recent } = overview;
  recent.tasks.ponder = { ...recent.tasks.strike, committed: 2, rejected: 0, run_ns: recent.span_s * 9e9 };
  recent.slowest = [{ ...recent.slowest[0], why: "behind ponder", waited_for: ["ship/harmless"] }];
  recent.hottest = [{ key: "@node/~1.a", owner: 0, uses_per_s: 9, copies: 0 }];
  recent.collections = { "@node/~1.a": "@sorted/ranking" };
  const other = await visit(overview);
  assert.match(await other.textContent("#tasks tbody tr"), /^ponder900\.0%/);
  assert.match(await other.textContent("#slowest tbody"), /^(?!.*harmless).*behind ponder/);
  await shows("#hottest a", "@sorted/ranking (@node/~1.a)", other);
  await other.close();
});

test("dead nodes are named first, and all other troubles can be opened", async () => {
  const overview = enlarge(await cluster.ask("top"));
  overview.cells
    .slice(0, 9)
    .forEach((cell) => Object.assign(cell, { leader: null, troubles: [`woe ${cell.cell}`] }));
  const other = await visit(overview);
  assert.equal(await other.textContent("#troubles li"), `nodes ${SILENT.join(", ")} down`);
  await other.getByRole("button", { name: "and 6 more" }).click();
  await shows("#troubles li", "woe 8", other);
  await other.locator("#troubles button", { hasText: "Show fewer" }).click();
  assert.equal(await other.locator("#troubles li").count(), 6);
  await other.close();
});

test("no text in an overview becomes markup", async () => {
  const hostile = (name, value) => (typeof value === "string" && name !== "state" ? HOSTILE : value);
  const overview = JSON.parse(JSON.stringify(await cluster.ask("top")), hostile);
  overview.recent.tasks[HOSTILE] = overview.recent.tasks.strike;
  const other = await visit(overview);
  for (const panel of ["nodes", "cells", "hottest", "slowest"]) await shows(`#${panel} td`, HOSTILE, other);
  assert.equal(await other.locator("main img").count(), 0);
  await other.close();
});

test("stuck tasks are named, with the command that cancels them, for as long as there are any", async () => {
  const overview = await cluster.ask("top");
  const stuck = (anchor, task) => ({ anchor, task, caller: "7", due_ms: 0, cell: 0, why: HOSTILE });
  overview.recent.stuck = [stuck("$timer/t", "settle"), stuck("$s/s", "(hook)")];
  const other = await visit(overview);
  await shows("#stuck a", "$timer/t", other);
  await shows("#stuck td", HOSTILE, other);
  await shows("#stuck li", "hook cannot be cancelled", other);
  assert.match(await other.locator("#stuck code", { hasText: "cancel" }).textContent(), /--task settle$/);
  overview.recent.stuck = [];
  await other.locator("#stuck").waitFor({ state: "hidden" });
  await other.close();
});

test("400 nodes and 1,600 cells take two screens, with the trouble at the top", async () => {
  const large = await visit(enlarge(await cluster.ask("top")));
  assert.equal(await large.locator(".tiles span").count(), 2000);
  assert.equal(await large.locator("#nodes .tiles .bad").count(), SILENT.length);
  await shows("#troubles li", "cell 163 no leader", large);
  await shows("#troubles li", `nodes ${SILENT.join(", ")} down`, large);
  assert.equal(await large.textContent("#cells tbody td"), "163");
  const { scrollHeight, scrollWidth } = await large.evaluate(() => {
    const { scrollHeight, scrollWidth } = document.documentElement;
    return { scrollHeight, scrollWidth };
  });
  assert(scrollHeight < 2 * 1080 && scrollWidth <= 1500, `${scrollWidth} by ${scrollHeight}`);
  assert((await large.locator("*").count()) < 4000);
  await photograph("large", large);

  await large.locator("#nodes .tiles span").nth(29).click();
  assert.deepEqual(await large.locator("#nodes tbody td:first-child").allTextContents(), ["n30"]);
  await large.locator("#cells").getByRole("button", { name: "cell", exact: true }).click();
  await large.locator("#cells").getByRole("button", { name: "Show more" }).click();
  assert.equal(await large.locator("#cells tbody td:first-child").last().textContent(), "57");
  await large.close();
});

test("the page goes on while a node is paused, and then dead", async () => {
  process.kill(cluster.nodes[2].pid, "SIGSTOP");
  await shows("#troubles li", "node n3 not answering");
  await shows("#figures div", /cells with a leader\s*(\d+) of \1/);
  await inspect(`ship/${IDLE}`);
  await page.keyboard.press("Escape");
  process.kill(cluster.nodes[2].pid, "SIGKILL");
  await shows("#troubles li", "node n3 down");
  await shows("#cells td", "no word from n3");
  await photograph("degraded");
});

test("when its own node dies, the page keeps what it had and points to another", async () => {
  process.kill(cluster.nodes[0].pid, "SIGKILL");
  await shows("#lost", "What you see is from");
  await shows("#tasks td", "strike");
  await page.locator("#lost a", { hasText: "n2" }).click();
  await shows("#source", "seen from n2");
  await shows("#troubles li", "no leader");
});

test("no page has thrown anything", () => {
  assert.deepEqual(errors, []);
});
