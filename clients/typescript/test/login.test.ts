// The client on three real nodes that speak only TLS, with signed tokens.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { promisify } from "node:util";

import { type Options, connect } from "@unzoned/client";
import { WebSocket } from "ws";

import type { Game } from "./tidefall.js";

const binaries = process.env.UNZONED_BINARIES;
assert(binaries, "run this through `make test-web`");
const limit = { timeout: 180_000 };

let folder: string;
let nodes: { url: string; pid: number }[];
let secure: Omit<Options, "token">;
const file = (name: string) => join(folder, name);
const run = (program: string, ...args: string[]) => promisify(execFile)(program, args);
const tidefall = (...args: string[]) => run(join(binaries, "tidefall"), ...args);

async function sign(account: string, secret = "secret"): Promise<string> {
  return (await tidefall("token", account, "--token-secret-file", file(secret))).stdout.trim();
}

before(async () => {
  folder = await mkdtemp(join(binaries, "world-"));
  for (const name of ["secret", "other"]) await writeFile(file(name), randomBytes(32).toString("hex"));
  const request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1";
  await run("openssl", ...request.split(" "), "-keyout", file("key.pem"), "-out", file("chain.pem"));

  const world = ["--dir", file("world")];
  await tidefall("cluster", "up", ...world);
  await run(join(binaries, "tidefall-load"), "seed", "--cluster", file("world"), "--players", "20");
  await tidefall("cluster", "down", ...world);
  const tls = ["--tls-cert-file", file("chain.pem"), "--tls-key-file", file("key.pem")];
  await tidefall("cluster", "up", ...world, "--", "--token-secret-file", file("secret"), ...tls);

  nodes = JSON.parse(await readFile(file("world/cluster.json"), "utf8")).nodes;
  const ca = await readFile(file("chain.pem"));
  class Trusting extends WebSocket {
    constructor(url: string, protocol: string) {
      super(url, protocol, { ca });
    }
  }
  secure = { urls: nodes.map((node) => node.url), WebSocket: Trusting };
  assert(secure.urls.every((url) => url.startsWith("wss://")));
});

after(async () => {
  await tidefall("cluster", "down", "--dir", file("world"));
  await rm(folder, { recursive: true });
});

test("a token with another signature is refused, and so is an unknown certificate", limit, async () => {
  await assert.rejects(connect({ ...secure, token: await sign("1", "other") }), {
    code: "bad_token",
    message: /signature/,
  });
  const distrusting = { urls: secure.urls, token: await sign("1"), openTimeoutMs: 2_000 };
  await assert.rejects(connect(distrusting), { code: "unreachable" });
});

test("a session gets a fresh token for the node that it moves to, and loses nothing", limit, async (t) => {
  const [TASKS, FAULT_AT] = [300, 50];
  let tokens = 0;
  const client = await connect<Game>({ ...secure, token: () => (tokens++, sign("2")) });
  t.after(() => client.close());
  const { status } = client;
  const node = nodes.find(({ url }) => status.state === "connected" && status.url === url)!;
  const watched = new Promise((done) => client.watch("player", 2, (me) => me?.xp === TASKS && done(me)));

  const tokensBefore = tokens;
  for (let n = 1; n <= TASKS; n++) {
    const reply = client.call("quest", { quest: 0 });
    if (n === FAULT_AT) process.kill(node.pid, "SIGKILL");
    assert.equal((await reply).progress, n);
  }
  await watched;
  assert(tokens > tokensBefore);
});
