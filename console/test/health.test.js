// The console's verdicts and percentiles, on clusters that are slow on purpose.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { chromium } from "playwright-core";

import { Cluster } from "./cluster.js";

let browser;

before(async () => {
  browser = await chromium.launch({
    executablePath: process.env.CHROMIUM || undefined,
    args: ["--disable-gpu"],
  });
});

after(() => browser?.close());

/** A cluster of one node, and a page that `shows` its console. With `change`, the page gets what that makes of each overview. */
async function open(t, flags, change) {
  const cluster = new Cluster();
  await cluster.up("--nodes", "1", "--replicas", "1", ...flags);
  const httpCredentials = { username: "anybody", password: cluster.token };
  const context = await browser.newContext({ httpCredentials, ignoreHTTPSErrors: true });
  t.after(() => context.close().then(() => cluster.stop()));
  context.setDefaultTimeout(60_000);
  const page = await context.newPage();
  if (change) {
    await page.route("**/api/overview", async (route) => {
      const response = await route.fetch().catch(() => {});
      await (response ? route.fulfill({ json: change(await response.json()) }) : route.abort()).catch(
        () => {},
      );
    });
  }
  await page.goto(cluster.nodes[0].admin);
  const shows = (selector, text) => page.locator(selector, { hasText: text }).first().waitFor();
  return { cluster, page, shows };
}

/** As on a machine that has nothing else to do. */
const calm = (overview) => ({
  ...overview,
  history: overview.history.map((point) => ({ ...point, task_ms: null })),
  nodes: overview.nodes.map((node) => ({ ...node, troubles: [] })),
});

/** Sends tasks, one after another, for as long as `watch` takes. They are rejected, which takes a commit too. */
async function whilePlaying(cluster, watch) {
  let isOver = false;
  const play = async () => {
    while (!isOver)
      await cluster
        .run("tidefall", "call", "say", "text=ahoy", "--as", "1", "--cluster", cluster.world)
        .catch(() => {});
  };
  await Promise.all([play(), watch().finally(() => (isOver = true))]);
}

test("a world that is over its tick is not healthy, in the console, in top or in status", async (t) => {
  const { cluster, page, shows } = await open(t, ["--sync-ms", "200"]);
  await whilePlaying(cluster, async () => {
    await shows("#figures .warn", "99% answered within");
    assert.equal(await page.textContent("#health"), "degraded");
    await shows("#troubles li", "node n1 over 1% of tasks slower than 50 ms");
    await shows("#nodes td", "over 1% of syncs slower than 25 ms");
    assert.match(
      await cluster.run("tidefall", "top", "nodes", "--cluster", cluster.world),
      /over 1% of tasks slower/,
    );
    assert.match(
      await cluster.run("tidefall", "status", "--cluster", cluster.world),
      /STRAINED at n1: over 1% of tasks slower/,
    );
  });
});

test("a sync of just over 200 ms is shown as that", async (t) => {
  const { cluster, shows } = await open(t, ["--sync-ms", "200"]);
  await whilePlaying(cluster, () => shows("#log .legend", /sync 2[2-7]0 ms/));
  assert.match(await cluster.run("tidefall", "top", "history", "--cluster", cluster.world), /≤2[2-7]0 ms/);
});

test("a world that tells players that it is busy is not healthy", async (t) => {
  let busy;
  const refusing = (overview) => {
    overview.history.forEach((point) => (point.per_s.busy = busy));
    return calm(overview);
  };
  const { shows } = await open(t, [], refusing);
  await shows("#health", "healthy");
  busy = 3;
  await shows("#health", "degraded");
});

test("a paused page says so, whatever becomes of its node", async (t) => {
  const { cluster, page, shows } = await open(t, [], calm);
  await shows("#health", "healthy");
  await page.click("#pause");
  process.kill(cluster.nodes[0].pid, "SIGKILL");
  assert.match(await page.textContent("#health"), /^paused at \d\d:\d\d:\d\d$/);
  assert.equal(await page.locator("#health.good").count(), 0);
  await page.click("#pause");
  await shows("#health", "out of touch");
});

test("a node that hangs does not look healthy until the page gives up on it", async (t) => {
  const { cluster, page, shows } = await open(t, [], calm);
  await shows("#health", "healthy");
  process.kill(cluster.nodes[0].pid, "SIGSTOP");
  try {
    await shows("#health", /no word since|out of touch/);
    assert.match(await page.textContent("#health"), /no word since/);
    assert.equal(await page.locator("main.stale").count(), 1);
  } finally {
    process.kill(cluster.nodes[0].pid, "SIGCONT");
  }
  await shows("#health", "healthy");
});

test("a cell that rests says so", async (t) => {
  const resting = (overview) => ({
    ...overview,
    cells: overview.cells.map((it) => ({ ...it, rests: true })),
  });
  const { shows } = await open(t, [], resting);
  await shows("#cells td", "rests");
});

// See journal/bugs/console-misleads.md.
test("known_bug_a_nodes_health_can_be_read_in_a_window_of_1280_px", async (t) => {
  let troubles = [];
  const troubled = (overview) => ({ ...overview, nodes: overview.nodes.map((it) => ({ ...it, troubles })) });
  const { page, shows } = await open(t, [], troubled);
  await page.setViewportSize({ width: 1280, height: 720 });
  const isWhole = async (text) => {
    await shows("#nodes td.grows", text);
    return page.evaluate(() => {
      const health = document.querySelector("#nodes td.grows");
      return health.scrollWidth <= health.clientWidth;
    });
  };
  assert(await isWhole("ok"));
  troubles = ["it is shunned as a leader, since its process often gets no processor"];
  assert(!(await isWhole(troubles[0])), "the bug is fixed: have this test assert the opposite");
});
