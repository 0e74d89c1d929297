// The client's decisions, with the test playing the nodes and moving the clock.

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";

import { type Client, type Options, connect } from "@unzoned/client";

import { Socket, mockClock, mockSockets } from "./mocks.js";

/** A client whose session is open at the first of two nodes. */
async function scene(t: TestContext, options: Partial<Options> = {}) {
  const wait = mockClock(t);
  const { sockets, WebSocket } = mockSockets();
  /** Accepts the next connection, and answers its login. */
  const accept = async (type: string, fields: object) => {
    for (let before = sockets.length, waitedMs = 0; sockets.length === before; waitedMs += 10) {
      assert(waitedMs < 2_000, "the client never connected");
      await wait(10);
    }
    const socket = sockets.at(-1)!;
    socket.onopen!();
    const [login] = socket.sent.splice(0);
    socket.say(type, fields);
    return Object.assign(socket, { login });
  };
  const open = (next: number) => accept("opened", { session: "s", next });
  const connecting = connect({ urls: ["ws://a", "ws://b"], token: "t", WebSocket, ...options });
  const first = await open(1);
  const client = await connecting;
  const fates: unknown[] = [];
  const call = (count: number) => {
    while (count--)
      client.call("go").then(
        (reply) => fates.push(reply),
        (error) => fates.push(error.code),
      );
  };
  /** The first node names another. Returns the connection that the client then makes, if it makes one. */
  const hint = (address: string) => {
    const before = sockets.length;
    first.say("move", { address, cell: 7 });
    return sockets[before];
  };
  return { client, first, call, fates, wait, accept, open, hint };
}

test("the real timers take waits without end", async () => {
  const { sockets, WebSocket } = mockSockets();
  const connecting = connect({ urls: ["ws://a"], token: "t", openTimeoutMs: Infinity, WebSocket });
  // A timer that has overflowed fires before this one.
  await new Promise((done) => setTimeout(done, 2));
  sockets[0]!.onopen?.();
  sockets[0]!.say("opened", { session: "s", next: 1 });
  (await connecting).close();
});

test("after a lost connection it resumes at the next node, and sends again all that is unanswered", async (t) => {
  const { first, call, open } = await scene(t);
  call(3);
  first.say("committed", { seq: 1 });
  first.onclose!();
  const second = await open(3);
  assert.deepEqual(
    [second.url, second.login],
    ["ws://b", { type: "resume", token: "t", session: "s", moves: true, number: 1 }],
  );
  assert.deepEqual(second.sent[0], { type: "task", seq: 2, ack: 1, name: "go", args: {} });
  assert.deepEqual(second.take(), [2, 3]);
});

test("answers are handed out once and in order", async (t) => {
  const { first, call, fates, wait } = await scene(t);
  call(2);
  first.say("rejected", { seq: 2, code: "no" });
  first.say("committed", { seq: 1, reply: "yes" });
  first.say("committed", { seq: 1, reply: "again" });
  await wait(10);
  assert.deepEqual(fates, ["yes", "no"]);
});

test("after busy it pauses, and goes on with one task and then two", async (t) => {
  const { first, call, wait } = await scene(t);
  call(5);
  first.take();
  for (const seq of [1, 2, 3, 4, 5]) first.say("busy", { seq, retry_after_ms: 200 });
  await wait(190);
  assert.deepEqual(first.take(), []);
  await wait(120);
  assert.deepEqual(first.take(), [1]);
  first.say("committed", { seq: 1 });
  assert.deepEqual(first.take(), [2, 3]);
});

test("it keeps within the window, and refuses tasks beyond its backlog", async (t) => {
  const { first, call, fates, wait } = await scene(t, { maxBacklog: 1_500 });
  call(1_501);
  await wait(10);
  assert.deepEqual([first.take().length, fates], [1_024, ["backlog"]]);
});

test("a node that answers no ping is left, even when idle", async (t) => {
  const { first, wait } = await scene(t);
  await wait(5_000);
  assert.deepEqual([first.take(), first.isClosed], [["ping"], true]);
});

test("a node that is slow but alive is left only after ten to twenty seconds", async (t) => {
  const { first, call, wait } = await scene(t);
  call(1);
  let waitedMs = 0;
  for (; !first.isClosed && waitedMs < 60_000; waitedMs += 250) {
    if (first.take().includes("ping")) first.say("pong");
    await wait(250);
  }
  assert(waitedMs >= 10_000 && waitedMs <= 20_000, `${waitedMs}`);
});

test("a function that keeps giving bad tokens ends the session in the end", async (t) => {
  const { client, first, accept } = await scene(t, { token: () => "t" });
  first.onclose!();
  for (let tries = 0; tries < 30; tries++) await accept("error", { code: "bad_token" });
  assert.equal((await client.ended).code, "bad_token");
});

test("a client works through a proxy, as frameworks wrap it", async (t) => {
  const { client, first } = await scene(t);
  const wrapped = new Proxy(client, {});
  const reply = wrapped.call("go", new Proxy({ list: new Proxy([1], {}) }, {}));
  wrapped.watch("ship", 1, () => {});
  await wrapped.listen(() => {}, new Proxy({ inbox: 3 }, {}));
  assert.deepEqual(
    [wrapped.status.state, wrapped.session, wrapped.unanswered, wrapped.cursors?.inbox],
    ["connected", "s", 1, 3],
  );
  first.say("committed", { seq: 1, reply: "yes" });
  assert.equal(await reply, "yes");
  wrapped.close();
  await assert.rejects(wrapped.logout(), { code: "closed" });
});

test("an option that makes no sense is refused", async () => {
  const senseless = [
    { urls: [] },
    { movesTo: ["b"] },
    { token: undefined },
    { silenceMs: NaN },
    { openTimeoutMs: -1 },
    { maxBacklog: 0 },
  ];
  for (const option of senseless) {
    const options = { urls: ["ws://a"], token: "t", openTimeoutMs: 1, WebSocket: Socket, ...option };
    await assert.rejects(connect(options as Options), { message: new RegExp(`\`${Object.keys(option)}\``) });
  }
});

test("a cluster that has forgotten an answered task is not played on", async (t) => {
  const { first, call, fates, open } = await scene(t);
  call(2);
  first.say("committed", { seq: 1, reply: "yes" });
  first.onclose!();
  await open(1);
  assert.deepEqual(fates, ["yes", "rolled_back"]);
});

test("each connection gets a fresh token", async (t) => {
  let tokens = 0;
  const { first, open } = await scene(t, { token: async () => `t${++tokens}` });
  first.say("error", { code: "unavailable" });
  assert.equal((await open(1)).login.token, "t2");
});

test("a live query is watched by its name and its arguments in order, with the game's types", async (t) => {
  type Market = {
    tasks: Record<never, never>;
    objects: Record<never, never>;
    message: unknown;
    live: { cheapest: { args: { kind: number; below?: bigint }; reply: number[] } };
  };
  const { client, first } = await scene(t);
  first.take();
  const [market, seen] = [client as unknown as Client<Market>, [] as number[]];
  market.live("cheapest", { kind: 7, below: 2n ** 63n }, (prices) => seen.push(...prices));
  const key = '@live:cheapest/{"below":9223372036854775808,"kind":7}';
  assert.deepEqual(first.sent.splice(0), [{ type: "watch", key }]);
  first.say("changed", { key, value: [3, 5] });
  assert.deepEqual(seen, [3, 5]);
  // @ts-expect-error
  market.live("cheapest", { kind: "sword" }, () => {});
  // @ts-expect-error
  market.live("dearest", { kind: 7 }, () => {});
  client.live("anything", {}, () => {});
});

test("watches and cursors follow the session to its next node", async (t) => {
  const { client, first, open } = await scene(t);
  client.watch("ship", 1, () => {})();
  client.watch("house", "", () => {});
  void client.listen(() => {});
  first.say("listening", { cursors: { inbox: 4, channels: { guild: 90, old: 1 } } });
  first.say("joined", { channel: "new", number: 5, after: 17 });
  first.say("left", { channel: "old", number: 6 });
  first.say("gap", { channel: "guild", number: 99, missed: 9 });
  first.say("message", { number: 7 });
  first.onclose!();
  assert.deepEqual((await open(1)).sent, [
    { type: "watch", key: "house" },
    { type: "listen", cursors: { inbox: 7, channels: { guild: 99, new: 17 } } },
  ]);
});

for (const stops of [true, false]) {
  test(`${stops ? "a watch that is made again" : "a second watcher"} gets nothing of the earlier watch`, async (t) => {
    const { client, first, wait } = await scene(t);
    const seen: unknown[] = [];
    const stop = client.watch("ship", 1, () => {});
    await wait(3_000);
    if (stops) stop();
    client.watch(
      "ship",
      1,
      (value) => seen.push(value),
      ({ code }) => seen.push(code),
    );
    first.say("pong");
    first.say("changed", { key: "ship/1", value: "old" });
    first.say("error", { key: "ship/1", code: "forbidden" });
    first.say("pong");
    first.say("changed", { key: "ship/1", value: "new" });
    assert.deepEqual([seen, first.take()], [["new"], ["watch", "ping", "unwatch", "ping", "watch"]]);
  });
}

test("watchers that keep joining do not starve the earlier ones, nor share their refusal", async (t) => {
  const { client, first } = await scene(t);
  const seen: unknown[][] = [];
  const join = () => {
    const mine = seen[seen.push([]) - 1]!;
    client.watch(
      "ship",
      1,
      (value) => mine.push(value),
      ({ code }) => mine.push(code),
    );
  };
  join();
  join();
  first.say("changed", { key: "ship/1", value: 1 });
  first.say("pong");
  first.say("changed", { key: "ship/1", value: 2 });
  join();
  first.take();
  first.say("error", { key: "ship/1", code: "forbidden" });
  first.say("pong");
  first.say("changed", { key: "ship/1", value: 3 });
  assert.deepEqual([seen, first.take()], [[[1, 2, "forbidden"], [2, "forbidden"], [3]], []]);
});

test("watchers that join at once share a start, and get nothing older than it", async (t) => {
  const { client, first } = await scene(t);
  const seen: unknown[][] = [[], [], []];
  for (const mine of seen) client.watch("ship", 1, (value) => mine.push(value));
  first.say("changed", { key: "ship/1", value: 1 });
  first.say("changed", { key: "ship/1", value: 2 });
  first.say("pong");
  first.say("changed", { key: "ship/1", value: 3 });
  assert.deepEqual(seen, [[1, 2, 3], [3], [3]]);
  assert.deepEqual(first.take(), ["watch", "unwatch", "ping", "watch"]);
});

test("watchers that join faster than a node starts a watch do not starve the earlier ones", async (t) => {
  const { client, first } = await scene(t);
  const seen: unknown[] = [];
  const waits: number[] = [];
  client.watch("ship", 1, (value) => seen.push(value));
  for (let step = 0; step < 10; step++) {
    client.watch("ship", 1, (value) => (waits[step] ??= Number(value) - step));
    const sent = first.take();
    sent.filter((type) => type === "ping").forEach(() => first.say("pong"));
    // This node takes a step to show a watch its first value.
    if (!sent.includes("watch")) first.say("changed", { key: "ship/1", value: step });
  }
  assert(seen.length > 0, "the first watcher starves");
  assert.deepEqual(waits.slice(0, 8), [3, 2, 3, 2, 3, 2, 3, 2]);
});

test("a watch that is made again does not wait for the pong of a connection that is lost", async (t) => {
  const { client, first, open } = await scene(t);
  const seen: unknown[] = [];
  client.watch("ship", 1, () => {})();
  client.watch("ship", 1, (value) => seen.push(value));
  first.onclose!();
  (await open(1)).say("changed", { key: "ship/1", value: 1 });
  assert.deepEqual(seen, [1]);
});

for (const what of ["reply", "watched value"]) {
  test(`a ${what} that takes a minute to arrive does, and then a silent node is left as soon as ever`, async (t) => {
    const { client, first, call, wait, open } = await scene(t);
    if (what === "reply") call(1);
    else client.watch("ship", 1, () => {});
    const lifeMs = async (socket: Socket) => {
      let ms = 0;
      for (; !socket.isClosed && ms < 60_000; ms += 10) await wait(10);
      return ms;
    };
    let socket = first;
    for (let tries = 0; (await lifeMs(socket)) < 60_000; tries++) {
      assert(tries < 6, "it is fetched from its first byte again and again");
      socket = await open(1);
    }
    socket.say("committed", { seq: 1 });
    for (let second = 0; second < 30; second++) {
      socket.say("pong");
      await wait(1_000);
    }
    socket.onclose!();
    assert((await lifeMs(await open(what === "reply" ? 2 : 1))) <= 5_000);
  });
}

test("logout waits for answers, and survives the loss of its own", async (t) => {
  const { client, first, call, accept } = await scene(t);
  call(1);
  const loggedOut = client.logout();
  assert.deepEqual(first.take(), [1]);
  first.say("committed", { seq: 1 });
  assert.deepEqual(first.take(), ["logout"]);
  first.onclose!();
  await accept("error", { code: "unknown_session" });
  await loggedOut;
});

test("it moves in a lull, with new tasks right behind the resume, and pushes from the old node until then", async (t) => {
  const { client, first, call, hint } = await scene(t);
  const values: unknown[] = [];
  client.watch("ship", 1, (value) => values.push(value));
  const spare = hint("b:80")!;
  call(1);
  spare.onopen!();
  assert.deepEqual([first.take(), spare.take()], [["watch", 1], []]);
  first.say("committed", { seq: 1 });
  assert.deepEqual(spare.sent.splice(0), [
    { type: "resume", token: "t", session: "s", moves: true, cell: 7, number: 1 },
  ]);
  call(1);
  client.call("go", { text: "x".repeat(2000) }).catch(() => {});
  first.say("changed", { key: "ship/1", value: 1 });
  first.say("error", { code: "superseded" });
  assert.deepEqual([first.take(), spare.take()], [[], [2]]);
  spare.say("opened", { session: "s", next: 2 });
  spare.say("changed", { key: "ship/1", value: 2 });
  assert.deepEqual([spare.take(), values, first.isClosed], [["watch", 3], [1, 2], true]);
  assert.deepEqual(client.status, { state: "connected", url: "ws://b" });
});

test("a move that is refused leaves the session where it was, and the next has a fresh token", async (t) => {
  let tokens = 0;
  const { client, first, call, hint, wait, accept } = await scene(t, { token: () => `t${++tokens}` });
  const spare = hint("b:80")!;
  spare.onopen!();
  call(1);
  spare.say("error", { code: "bad_token" });
  assert.deepEqual([first.take(), spare.isClosed, tokens], [[1], true, 1]);
  assert.deepEqual(client.status, { state: "connected", url: "ws://a" });
  first.say("committed", { seq: 1 });
  hint("b:80");
  assert.equal((await accept("opened", { session: "s", next: 2 })).login.token, "t2");
  await wait(10);
  assert.deepEqual(client.status, { state: "connected", url: "ws://b" });
});

test("a session that is never idle moves all the same, and a silent node does not keep it", async (t) => {
  const { first, call, hint, wait } = await scene(t);
  call(2);
  first.take();
  const spare = hint("b:80")!;
  spare.onopen!();
  await wait(500);
  assert.deepEqual(spare.take(), ["resume", 1, 2]);
  first.say("committed", { seq: 1 });
  await wait(2_000);
  assert.deepEqual([first.take().filter((it) => it !== "ping"), spare.isClosed], [[2], true]);
});

test("a hint to an address that is not listed is ignored, and with one address none is asked for", async (t) => {
  const { first, hint } = await scene(t, { urls: ["ws://a"] });
  assert.deepEqual([first.login.moves, hint("b:80"), hint("a:81")], [undefined, undefined, undefined]);
});

test("a reply that JSON carries as bytes is unpacked, and no two of its keys become one", async (t) => {
  const { first, call, fates, wait } = await scene(t);
  const packed = (hex: string) => ({ $msgpack: [...Buffer.from(hex, "hex")] });
  const replies = [packed("8192010203"), packed("8281a178010281a1780203"), { ...packed("07"), more: 1 }];
  call(replies.length);
  await wait(10);
  replies.forEach((reply, nth) => first.say("committed", { seq: nth + 1, reply }));
  await wait(10);
  assert.deepEqual(fates, [{ "1,2": 3 }, { '{"x":1}': 2, '{"x":2}': 3 }, replies[2]]);
});

test("a key that is no text gives way to a text that reads the same", async (t) => {
  const { first, call, fates, wait } = await scene(t);
  const $msgpack = [...Buffer.from("83c001a46e756c6c02a56e756c6c5f03", "hex")];
  call(1);
  await wait(10);
  first.say("committed", { seq: 1, reply: { $msgpack } });
  await wait(10);
  assert.deepEqual(fates, [{ null__: 1, null: 2, null_: 3 }]);
});
