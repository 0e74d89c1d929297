// Three real nodes on this machine, through the game's own `cluster` command.

import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";

import { ACCOUNTS } from "../chart.js";

interface Entry {
  name: string;
  pid: number;
  url: string;
  admin: string;
}

export interface NodeState {
  name: string;
  url: string;
  isUp: boolean;
}

export class Cluster {
  /** `cluster up` and `cluster down` lock the folder, so they take turns. */
  #turn: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly binaries: string,
    private readonly folder: string,
  ) {}

  /** Starts whatever is not running. */
  async up(): Promise<void> {
    await this.#run("tidefall", "cluster", "up", "--dir", this.folder);
  }

  async down(): Promise<void> {
    await this.#run("tidefall", "cluster", "down", "--dir", this.folder);
  }

  async seed(): Promise<void> {
    const size = `${ACCOUNTS}`;
    await this.#run("tidefall-load", "seed", "--cluster", this.folder, "--players", size, "--accounts", size);
  }

  /** Throws unless all gold and items are accounted for. Nobody may be playing. */
  async audit(): Promise<void> {
    await this.#run("tidefall-load", "audit", "--cluster", this.folder);
  }

  async nodes(): Promise<NodeState[]> {
    const state = async (node: Entry) => ({ name: node.name, url: node.url, isUp: await isUp(node) });
    return Promise.all((await this.#entries()).map(state));
  }

  /** The last node's, since a player starts at the first and is likely to kill it. */
  async console(): Promise<string> {
    return (await this.#entries()).at(-1)!.admin;
  }

  /** With SIGKILL, so the node has no chance to hand anything over. */
  async kill(name: string): Promise<void> {
    // A node that is being started has its new pid on file only afterwards.
    await this.#turn;
    const node = (await this.#entries()).find((entry) => entry.name === name);
    // The pid of a dead node may be a stranger's by now.
    if (node && node.pid > 0 && (await isUp(node))) process.kill(node.pid, "SIGKILL");
  }

  async #entries(): Promise<Entry[]> {
    return JSON.parse(await readFile(join(this.folder, "cluster.json"), "utf8")).nodes;
  }

  #run(program: string, ...args: string[]): Promise<unknown> {
    const done = this.#turn.then(() => promisify(execFile)(join(this.binaries, program), args));
    this.#turn = done.catch(() => {});
    return done;
  }
}

async function isUp({ admin }: Entry): Promise<boolean> {
  try {
    await (await fetch(`${admin}/healthz`, { signal: AbortSignal.timeout(2_000) })).text();
    return true;
  } catch {
    return false;
  }
}
