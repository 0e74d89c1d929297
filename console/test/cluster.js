// Three real nodes of Tidefall under a light load, with admin ports that need a token.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";

const binaries = process.env.UNZONED_BINARIES;
assert(binaries, "run this through `make test-web`");

export class Cluster {
  token = randomBytes(32).toString("hex");

  async start() {
    this.folder = await mkdtemp(join(binaries, "console-"));
    this.world = join(this.folder, "world");
    this.access = ["--admin-token-file", join(this.folder, "token")];
    await writeFile(this.access[1], this.token);
    await this.run("tidefall", "cluster", "up", "--dir", this.world, "--", ...this.access);
    this.nodes = JSON.parse(await readFile(join(this.world, "cluster.json"), "utf8")).nodes;

    const players = ["--cluster", this.world, "--players", "100", ...this.access];
    await this.run("tidefall-load", "seed", ...players);
    const flags = ["run", ...players, "--scenario", "peak", "--warm-up", "0", "--seconds", "300"];
    this.load = spawn(join(binaries, "tidefall-load"), flags, { stdio: "ignore" });
  }

  async stop() {
    this.load?.kill("SIGKILL");
    await this.run("tidefall", "cluster", "down", "--dir", this.world);
    await rm(this.folder, { recursive: true });
  }

  async run(program, ...args) {
    return (await promisify(execFile)(join(binaries, program), args)).stdout;
  }

  /** What `top` or `inspect` prints as JSON. */
  async ask(...args) {
    return JSON.parse(await this.run("tidefall", ...args, "--cluster", this.world, "--json", ...this.access));
  }
}
