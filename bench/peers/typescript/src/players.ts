// Plays one case of `peers features` through the TypeScript client, by the rules of src/features/players.rs.

import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

import { type Client, connect } from "@unzoned/client";

interface Job {
  case: {
    task: string;
    args: object;
    room: "Own" | "First" | "Any" | null;
    push: "Watch" | "Message" | null;
    with_ids: boolean;
    with_login: boolean;
    with_hooks: boolean;
  };
  urls: string[][];
  warm_up_ms: number;
  window_ms: number;
}

type Game = {
  tasks: { [name: string]: { args: object; reply: { tasks: number; mark: number } } };
  objects: { room: { mark: number } };
  message: { mark: number };
};

const PATIENCE_MS = 60_000;

const job = (await json(process.stdin)) as Job;
const { task, args, room, push, with_ids, with_login, with_hooks } = job.case;

function fail(problem: string): never {
  console.error(`error: ${problem}`);
  process.exit(1);
}

class Player {
  /** The last mark that it was pushed. */
  #heard = -1;
  #onHeard = (): void => {};

  private constructor(
    readonly number: number,
    readonly urls: string[],
    private client: Client<Game>,
  ) {}

  static async logIn(urls: string[], number: number): Promise<Player> {
    const player = new Player(number, urls, await connect<Game>({ urls, token: `dev:${number}` }));
    if (push === "Watch") {
      player.client.watch("room", player.#room(), (view) => player.#hear(view?.mark ?? fail("no room")));
      await player.#heardOf(0);
    } else if (push === "Message") {
      player.#heard = 0;
      await player.client.listen((delivery) => {
        const due = player.#heard + 1;
        if (delivery.type === "message" && delivery.body.mark === due) player.#hear(due);
        else if (delivery.type === "message" || delivery.type === "gap") fail(`message ${due} is missing`);
      });
    }
    return player;
  }

  async operate(nth: number): Promise<void> {
    if (with_login)
      this.client = await connect<Game>({ urls: this.urls, token: `dev:${this.number}-${nth}` });
    const all = room ? { ...args, room: this.#room() } : args;
    const { tasks, mark } = await this.client.call(task, all, with_ids ? { id: nth } : {});
    const due = with_login ? 1 + Number(with_hooks) : nth;
    if (tasks !== due) fail(`player ${this.number} has had ${tasks} tasks, and should have had ${due}`);
    if (with_login) await this.client.logout();
    if (push) await this.#heardOf(mark);
  }

  #room(): number {
    return room === "First" ? 0 : room === "Any" ? Math.floor(Math.random() * job.urls.length) : this.number;
  }

  #hear(mark: number): void {
    this.#heard = mark;
    this.#onHeard();
  }

  async #heardOf(mark: number): Promise<void> {
    while (this.#heard < mark) await new Promise<void>((resolve) => (this.#onHeard = resolve));
  }
}

setTimeout(() => fail("some operations never ended"), job.warm_up_ms + job.window_ms + PATIENCE_MS);
const players = await Promise.all(job.urls.map(Player.logIn));
const opens = performance.now() + job.warm_up_ms;
const waits_us: number[] = [];
const all = players.map(async (player) => {
  for (let nth = 1, now = performance.now(); now < opens + job.window_ms; nth++) {
    const began = now;
    await player.operate(nth);
    now = performance.now();
    if (now >= opens) waits_us.push(Math.round((now - began) * 1000));
  }
});
await sleep(opens - performance.now());
console.log();
const before = process.cpuUsage();
await Promise.all(all);
const { user, system } = process.cpuUsage(before);
const took_us = Math.round((performance.now() - opens) * 1000);
console.log();
// It stays until it is ended, so that the nodes are not closing its connections while their CPU is read.
console.log(JSON.stringify({ waits_us, took_us, cpu_us: user + system }));
