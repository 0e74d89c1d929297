// Runs the transcripts that all clients share. Their README says what each line means.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { type TestContext, test } from "node:test";

import { type Client, connect } from "@unzoned/client";

import { parse } from "../dist/json.js";
import { type Socket, mockClock, mockSockets } from "./mocks.js";

const FOLDER = "../transcripts";
const PING = '{"type":"ping"}';

/** A verb, and its JSON if it has any. */
type Output = [string, unknown?];

class Stage {
  readonly #wait;
  readonly #network = mockSockets();
  /** By connection, or `game`. */
  readonly #outputs = new Map<string, Output[]>();
  readonly #dialed = new Set<Socket>();
  readonly #gone = new Set<Socket>();
  readonly #frozen = new Set<Socket>();
  readonly #stops = new Map<string, () => void>();
  readonly #askers: ((token: string | null) => void)[] = [];
  #client!: Client;
  #calls = 0;

  constructor(t: TestContext) {
    this.#wait = mockClock(t);
  }

  async play(line: string) {
    const [, who, verb, text] = /^(\w+) (is \w+|\w+) ?(.*)$/.exec(line)!;
    const json: any = text ? parse(text) : undefined;
    if (/^(is|gets|sees)/.test(verb!)) {
      return assert.deepEqual(this.#outputs.get(who!)?.shift(), text ? [verb, json] : [verb], line);
    }
    this.assertNothingElse(`before \`${line}\``);
    if (who === "do") await this.#game(verb!, json);
    else this.#node(this.#network.sockets[Number(who) - 1]!, verb!, text!);
    await new Promise(setImmediate);
    this.#collect();
  }

  assertNothingElse(when: string) {
    assert.deepEqual([...this.#outputs.values()].flat(), [], when);
  }

  #node(socket: Socket, verb: string, text: string) {
    if (verb === "accepts") socket.onopen!();
    if (verb === "freezes") this.#frozen.add(socket);
    if (verb === "says" || verb === "ends") socket.onmessage!({ data: text });
    if (verb === "closes" || verb === "ends") {
      this.#gone.add(socket);
      socket.onclose?.();
    }
  }

  async #game(verb: string, json: any) {
    switch (verb) {
      case "connect":
        return this.#connect(json);
      case "call": {
        const call = ++this.#calls;
        return void this.#client.call(json.name, json.args, json).then(
          (reply) => this.#see({ call, reply }),
          ({ code }) => this.#see({ call, error: code }),
        );
      }
      case "watch": {
        const [key, [kind, name = ""]] = [json, json.split("/")];
        const onRefused = ({ code }: { code: string }) => this.#see({ key, error: code });
        return void this.#stops.set(
          key,
          this.#client.watch(kind, name, (value) => this.#see({ key, value }), onRefused),
        );
      }
      case "join": {
        const [kind, name] = json.split("/");
        const ignore = () => {};
        return void this.#client.watch(kind, name, ignore, ignore);
      }
      case "near":
        return void this.#client.near(json.space as string, json.account, {
          onEnter: ({ id, ...rest }) => this.#see({ entered: id, ...rest }),
          onChange: ({ id, ...rest }) => this.#see({ changed: id, ...rest }),
          onLeave: ({ id }) => this.#see({ left: id }),
          onRefused: ({ code }) => this.#see({ key: `@eye:${json.space}/${json.account}`, error: code }),
        });
      case "unwatch":
        return this.#stops.get(json)!();
      case "listen":
        return void this.#client.listen(
          ({ type, after: _after, ...rest }: any) => this.#see({ delivery: type, ...rest }),
          json ?? undefined,
        );
      case "logout":
        return void this.#client.logout().catch(() => {});
      case "token":
        return this.#askers.shift()!(json);
      case "stall":
        return this.#wait(json, true);
      case "wait":
      case "await":
        for (let ms = 0; ms < json; ms += 10) {
          await this.#wait(10);
          this.#answerPings();
          if (this.#collect() && verb === "await") return;
        }
        return assert.equal(verb, "wait", "the client did nothing");
      default:
        assert.fail(`what is \`${verb}\`?`);
    }
  }

  async #connect({ asks, ...options }: any) {
    const ask = () =>
      new Promise<string>((give, fail) => {
        this.#see({ asked: true });
        this.#askers.push((token) => (token === null ? fail(new Error("none")) : give(token)));
      });
    const { WebSocket } = this.#network;
    const end = ({ code }: { code: string }) => this.#see({ ended: code });
    connect({ urls: ["ws://a", "ws://b"], token: asks ? ask : "t", WebSocket, ...options }).then((client) => {
      this.#client = client;
      this.#see({ opened: client.session });
      void client.ended.then(end);
    }, end);
    await this.#wait(10);
  }

  #answerPings() {
    for (const socket of this.#network.sockets.filter(({ frames }) => frames.includes(PING))) {
      socket.frames = socket.frames.filter((frame) => frame !== PING);
      if (!this.#frozen.has(socket)) socket.say("pong");
    }
  }

  #see(event: object) {
    this.#note("game", "sees", event);
  }

  #note(who: string, ...output: Output) {
    this.#outputs.set(who, [...(this.#outputs.get(who) ?? []), output]);
  }

  /** Returns whether there is any output. */
  #collect() {
    this.#network.sockets.forEach((socket, index) => {
      const who = `${index + 1}`;
      if (!this.#dialed.has(socket)) this.#note(who, "is dialed");
      this.#dialed.add(socket);
      for (const frame of socket.frames.splice(0)) this.#note(who, "gets", parse(frame));
      if (socket.isClosed && !this.#gone.has(socket)) {
        this.#gone.add(socket);
        this.#note(who, "is dropped");
      }
    });
    return [...this.#outputs.values()].flat().length > 0;
  }
}

const transcripts = new Map<string, string[]>();
for (const file of readdirSync(FOLDER)
  .filter((name) => name.endsWith(".txt"))
  .sort()) {
  for (const text of readFileSync(`${FOLDER}/${file}`, "utf8").split(/^= /m).slice(1)) {
    const [title, ...lines] = text.split(/\r?\n/).filter((line) => /^[^#]/.test(line));
    transcripts.set(
      title!,
      lines.flatMap((line) => (line.startsWith("as in ") ? transcripts.get(line.slice(6))! : line)),
    );
  }
}
assert(transcripts.size > 0);

for (const [title, lines] of transcripts) {
  test(title, async (t) => {
    const stage = new Stage(t);
    for (const line of lines) await stage.play(line);
    stage.assertNothingElse("at the end");
  });
}
