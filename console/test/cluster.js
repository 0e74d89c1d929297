// Three real nodes of Tidefall under a light load, with TLS and tokens everywhere.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";

const binaries = process.env.UNZONED_BINARIES;
assert(binaries, "run this through `make test-web`");

export class Cluster {
  /** `flags` are for `cluster up`. */
  async up(...flags) {
    this.world = await mkdtemp(join(binaries, "console-"));
    await this.run("tidefall", "cluster", "up", "--dir", this.world, "--secure", ...flags);
    this.token = (await readFile(join(this.world, "secrets/admin.token"), "utf8")).trim();
    this.nodes = JSON.parse(await readFile(join(this.world, "cluster.json"), "utf8")).nodes;
  }

  async start(...flags) {
    await this.up(...flags);
    const players = ["--cluster", this.world, "--players", "100"];
    await this.run("tidefall-load", "seed", ...players);
    const run = ["run", ...players, "--scenario", "peak", "--warm-up", "0", "--seconds", "300"];
    this.load = spawn(join(binaries, "tidefall-load"), run, { stdio: "ignore" });
  }

  async stop() {
    this.load?.kill("SIGKILL");
    await this.run("tidefall", "cluster", "down", "--dir", this.world);
    await rm(this.world, { recursive: true });
  }

  async run(program, ...args) {
    return (await promisify(execFile)(join(binaries, program), args)).stdout;
  }

  /** What `top` or `inspect` prints as JSON. */
  async ask(...args) {
    return JSON.parse(await this.run("tidefall", ...args, "--cluster", this.world, "--json"));
  }
}
