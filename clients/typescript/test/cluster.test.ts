// The client on three real nodes that run Tidefall. A quest's progress counts the tasks that took effect,
// so a loss, a repeat or a reordering shows in the replies.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { type TestContext, after, before, test } from "node:test";
import { promisify } from "node:util";

import { type Client, connect } from "@unzoned/client";
import { WebSocket } from "ws";

import type { Game } from "./tidefall.js";

const binaries = process.env.UNZONED_BINARIES;
assert(binaries, "run this through `make test-web`");
const limit = { timeout: 180_000 };

let folder: string;
const run = (program: string, ...args: string[]) => promisify(execFile)(join(binaries, program), args);
// Players are told to move only in a world that is spread.
const up = () => run("tidefall", "cluster", "up", "--dir", folder, "--", "--placement", "even");

async function nodes(): Promise<{ url: string; pid: number }[]> {
  return JSON.parse(await readFile(join(folder, "cluster.json"), "utf8")).nodes;
}

before(async () => {
  folder = await mkdtemp(join(binaries, "world-"));
  await up();
  await run("tidefall-load", "seed", "--cluster", folder, "--players", "20");
});

after(async () => {
  await run("tidefall", "cluster", "down", "--dir", folder);
  await rm(folder, { recursive: true });
});

/** A player at the first node, who stays there for as long as it lives. */
async function player(t: TestContext, account: number): Promise<Client<Game>> {
  const client = await connect<Game>({
    urls: (await nodes()).map((node) => node.url),
    token: `dev:${account}`,
    movesTo: [],
  });
  t.after(() => client.close());
  return client;
}

const upTo = (last: number) => Array.from({ length: last }, (_, n) => n + 1);

test("tasks are typed by the game, and a rejection has its code", limit, async (t) => {
  const client = await player(t, 0);
  const { hull } = await client.call("strike", { target: 19 });
  assert.equal(hull, 999);
  await assert.rejects(client.call("strike", { target: 0 }), { name: "Rejection", code: "rejected" });
  // @ts-expect-error
  await assert.rejects(client.call("strike"), { code: "bad_arguments" });
  // @ts-expect-error
  await assert.rejects(client.call("settle", { lot: 0 }), { code: "forbidden" });
  // @ts-expect-error
  assert.equal((await client.call("gather")).hull, undefined);
});

test("64-bit integers come back exactly, and a rounded one is rejected", limit, async (t) => {
  const client = await player(t, 1);
  for (const xp of [2 ** 53 - 1, 2n ** 53n + 1n, 2n ** 64n - 1n]) {
    assert.equal((await client.call("retune", { recipe: 0, xp })).xp, xp);
  }
  await assert.rejects(client.call("retune", { recipe: 0, xp: 2 ** 60 }), { code: "bad_arguments" });
});

test("a task that no node could read is rejected, and the session goes on", limit, async (t) => {
  const client = await player(t, 2);
  const nested = (depth: number) => JSON.parse("[".repeat(depth) + "]".repeat(depth));
  await assert.rejects(client.call("say", { text: "a".repeat(300_000) }), { code: "too_large" });
  for (const text of ["🐙".slice(1), nested(31), nested(32)]) {
    await assert.rejects(client.call("say", { text }), { code: "bad_arguments" });
  }
  await assert.rejects(client.call("gather", {}, { id: "" }), { code: "bad_arguments" });
  assert.equal((await client.call("gather")).ore, 1);
});

test("a task with an id commits once, whatever the session", limit, async (t) => {
  const [one, other] = [await player(t, 3), await player(t, 3)];
  const reply = await one.call("gather", {}, { id: 5 });
  await one.logout();
  await assert.rejects(one.call("gather"), { name: "SessionError", code: "logged_out" });
  assert.deepEqual(await other.call("gather", {}, { id: "5" }), reply);
  assert.equal((await other.call("gather")).ore, 2);
});

test("each of three devices in turn takes a session over, and the one before stops", limit, async (t) => {
  const urls = (await nodes()).map((node) => node.url);
  let client = await player(t, 5);
  t.after(() => client.close());
  for (const progress of [1, 2, 3]) {
    assert.equal((await client.call("quest", { quest: 0 })).progress, progress);
    const earlier = client;
    client = await connect<Game>({ urls, token: "dev:5", takeOver: earlier.session });
    await assert.rejects(earlier.call("quest", { quest: 0 }), { code: "superseded" });
  }
  assert.equal((await client.call("quest", { quest: 0 })).progress, 4);
});

test("a bad token, an unreachable cluster and a forbidden watch each say so", limit, async (t) => {
  await assert.rejects(connect({ urls: [(await nodes())[0]!.url], token: "forged" }), { code: "bad_token" });
  const nowhere = { urls: ["ws://127.0.0.1:1/play"], token: "dev:4", openTimeoutMs: 100 };
  await assert.rejects(connect(nowhere), { code: "unreachable" });
  const client = await player(t, 4);
  await assert.rejects(new Promise((seen, refused) => client.watch("player", 5, seen, refused)), {
    code: "forbidden",
  });
  assert.equal(await new Promise((seen) => client.watch("ship", 9_999, seen)), null);
});

for (const [kills, first] of [
  [false, 11],
  [true, 15],
] as const) {
  test(
    `players follow their sessions to the boss${kills ? ", whose node is killed" : ""}, and tasks, watches and messages carry on`,
    limit,
    async (t) => {
      const urls = (await nodes()).map((node) => node.url);
      const speaker = await player(t, first);
      await speaker.call("sail", { sector: 0, x: 0, y: 0 });
      let [said, movedTo] = [0, undefined as string | undefined];
      const raiders = await Promise.all(
        urls.map(async (url, nth) => {
          const client = await connect<Game>({
            urls: kills ? [url, ...urls.filter((it) => it !== url)] : [url],
            movesTo: urls,
            token: `dev:${first + 1 + nth}`,
          });
          t.after(() => client.close());
          const [heard, revs]: [number[], number[]] = [[], []];
          await client.listen((it) => it.type === "message" && heard.push(Number(it.body.text)));
          await client.call("sail", { sector: 0, x: 0, y: 0, chat: true });
          client.watch("boss", 0, (boss) => revs.push(Number(boss?.rev)));
          return { client, url, heard, revs };
        }),
      );
      // A failover that is slow may have a task rejected, which changes nothing.
      const insist = (call: () => Promise<unknown>): Promise<unknown> =>
        call().catch((error) =>
          kills && error.code === "unavailable" ? insist(call) : Promise.reject(error),
        );
      const round = async () => {
        const text = `${++said}`;
        const hits = raiders.map(({ client }) => insist(() => client.call("hit_boss", { boss: 0 })));
        await Promise.all([...hits, insist(() => speaker.call("say", { text }))]);
      };
      while (!movedTo) {
        await round();
        for (const { client, url } of raiders) {
          const { status } = client;
          if (status.state === "connected" && status.url !== url) movedTo = status.url;
        }
      }
      if (kills) {
        t.after(up);
        const { pid } = (await nodes()).find((node) => node.url === movedTo)!;
        const underWay = round();
        process.kill(pid, "SIGKILL");
        await underWay;
      }
      await round();
      const [last, boss] = [said, await new Promise<any>((seen) => speaker.watch("boss", 0, seen))];
      for (const { client, heard, revs } of raiders) {
        while (heard.length < last || revs.at(-1) !== Number(boss.rev)) await client.call("gather");
        assert.deepEqual([heard, revs], [upTo(last), [...revs].sort((a, b) => a - b)]);
      }
    },
  );
}

for (const [fault, signal, speaker] of [
  ["killed", "SIGKILL", 6],
  ["frozen", "SIGSTOP", 8],
] as const) {
  test(
    `when its node is ${fault}, tasks and messages come once and in order, and a watch catches up`,
    limit,
    async (t) => {
      const [TASKS, FAULT_AT] = [2_000, 300];
      const [client, friend, node] = [
        await player(t, speaker),
        await player(t, speaker + 1),
        (await nodes())[0]!,
      ];
      t.after(() => (signal === "SIGSTOP" ? process.kill(node.pid, "SIGCONT") : up()));

      const [heard, watched]: [number[], number[]] = [[], []];
      let [heardAll, watchedAll] = [() => {}, () => {}];
      const pushed = [
        new Promise<void>((done) => (heardAll = done)),
        new Promise<void>((done) => (watchedAll = done)),
      ];
      await friend.listen((delivery) => {
        if (delivery.type === "message" && heard.push(Number(delivery.body.text)) === TASKS / 4) heardAll();
      });
      client.watch(
        "player",
        speaker,
        (me) => watched.push(Number(me?.xp)) && me?.xp === TASKS && watchedAll(),
      );
      await friend.call("sail", { sector: 0, x: 0, y: 0, chat: true });
      await client.call("sail", { sector: 0, x: 0, y: 0 });

      const replies = upTo(TASKS).map(async (n) => {
        const calls = [
          client.call("quest", { quest: 0 }),
          n % 4 || client.call("say", { text: `${n / 4}` }),
        ] as const;
        const [{ progress }] = await Promise.all(calls);
        if (n === FAULT_AT) process.kill(node.pid, signal);
        return progress;
      });
      assert.deepEqual(await Promise.all(replies), upTo(TASKS));
      await Promise.all(pushed);
      assert.deepEqual(heard, upTo(TASKS / 4));
      assert.deepEqual(
        watched,
        [...watched].sort((a, b) => a - b),
      );
      for (const { status } of [client, friend])
        assert(status.state === "connected" && status.url !== node.url);
    },
  );
}

test(
  "a player who is over its rate hears busy, and still has every task run once and in order",
  limit,
  async (t) => {
    await run("tidefall", "cluster", "down", "--dir", folder);
    await run("tidefall", "cluster", "up", "--dir", folder, "--", "--session-tasks-per-s", "100");
    let busy = 0;
    class Counting extends WebSocket {
      constructor(url: string, protocol: string) {
        super(url, protocol);
        this.on("message", (frame) => (busy += Number(`${frame}`.includes('"busy"'))));
      }
    }
    const client = await connect<Game>({
      urls: [(await nodes())[0]!.url],
      token: "dev:10",
      WebSocket: Counting,
    });
    t.after(() => client.close());
    const replies = await Promise.all(upTo(300).map(() => client.call("quest", { quest: 0 })));
    assert.deepEqual(
      replies.map((reply) => reply.progress),
      upTo(300),
    );
    assert(busy > 0);
  },
);
