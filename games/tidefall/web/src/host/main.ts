// Usage: main.js BINARIES FOLDER [PORT]
//
// Makes a world in FOLDER, fills it with simulated players, and serves the page until nobody wants it.
// `scripts/demo.sh` runs this, and stops the cluster afterwards.

import { setTimeout as sleep } from "node:timers/promises";

import { BOTS } from "../chart.js";
import { launchBots } from "./bots.js";
import { Cluster } from "./cluster.js";
import { serve } from "./site.js";

const IDLE_MINUTES = 3;

const [binaries, folder, port] = process.argv.slice(2);
const cluster = new Cluster(binaries!, folder!);
const site = await serve(cluster, Number(port || 0)).catch((error) => {
  console.error(`error: cannot serve the page (${error.message}): choose another PORT`);
  process.exit(1);
});
await cluster.up();
await cluster.seed();
await launchBots((await cluster.nodes()).map((node) => node.url));

console.log(
  `Your turn. ${BOTS.length} simulated players are at sea on three new nodes. Sail among them, and kill a node:`,
);
console.log(`\n    ${site.address}\n`);
console.log(`See the inside of the cluster meanwhile at ${await cluster.console()}`);
console.log(`Ctrl-C ends it, and so do ${IDLE_MINUTES} minutes with no page open.`);
while (site.idleMs() < IDLE_MINUTES * 60_000) await sleep(1_000);
process.exit(0);
