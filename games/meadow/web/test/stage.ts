// Three real nodes, a payment service that fails every other request, the page, and headless Chromium.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { type RequestListener, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { promisify } from "node:util";

import { chromium } from "playwright-core";

async function serve(t: TestContext, listener: RequestListener) {
  const server = createServer(listener);
  t.after(() => server.close().closeAllConnections());
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export async function stage(t: TestContext) {
  const binaries = process.env.UNZONED_BINARIES;
  assert(binaries, "run this through `make test-web`");
  const keys: unknown[] = [];
  const payments = await serve(t, ({ headers }, response) => {
    response.writeHead(keys.push(headers["idempotency-key"]) % 2 ? 503 : 200).end();
  });
  const env = { ...process.env, MEADOW_PAYMENTS: payments };
  const meadow = async (...words: string[]) =>
    (await promisify(execFile)(join(binaries, "meadow"), words, { env })).stdout;

  const folder = await mkdtemp(join(binaries, "world-"));
  t.after(() => meadow("cluster", "down", "--dir", folder).then(() => rm(folder, { recursive: true })));
  await meadow("cluster", "up", "--nodes", "3", "--timeout-s", "100", "--dir", folder);
  const nodes: { url: string; pid: number }[] = JSON.parse(
    await readFile(join(folder, "cluster.json"), "utf8"),
  ).nodes;

  const site = await serve(t, ({ url = "" }, response) => {
    const path = url.startsWith("/?") ? "index.html" : `.${new URL(url, "http://x").pathname}`;
    response.setHeader("content-type", path.endsWith(".js") ? "text/javascript" : "text/html");
    void readFile(path).then(
      (body) => response.end(body),
      () => response.writeHead(404).end(),
    );
  });
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM || undefined,
    args: ["--disable-gpu"],
  });
  t.after(() => browser.close());

  async function open(name: string) {
    const page = await browser.newPage();
    await page.goto(`${site}/?name=${name}${nodes.map(({ url }) => `&node=${url}`).join("")}`);
    await page.getByText(`Welcome, ${name}`).waitFor();
    return page;
  }
  const operate = (command: string, ...words: string[]) => meadow(command, "--cluster", folder, ...words);
  return { nodes, keys, open, operate };
}
