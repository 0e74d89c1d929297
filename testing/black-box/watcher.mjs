// Usage: node watcher.mjs again|second HOST HOST
//
// For the stage `watch_again`. Prints how many of 200 watches began with a value older than another player's answer.
// It needs the TypeScript client to have been built.
import { createConnection, createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "../../clients/typescript/dist/node.js";

const [how, host, otherHost] = process.argv.slice(2);
const PROXY = 7021;

createServer({ noDelay: true }, (near) => {
  const far = createConnection({ host, port: 7001, noDelay: true });
  for (const [from, to] of [[near, far], [far, near]]) {
    from.on("data", (data) => setTimeout(() => to.write(data), 20)).on("error", () => {});
  }
}).listen(PROXY, "127.0.0.1");

const watcher = await connect({ urls: [`ws://127.0.0.1:${PROXY}/play`], token: "dev:watcher" });
const writer = await connect({ urls: [`ws://${otherHost}:7001/play`], token: "dev:writer" });
let answered = 0;
const write = async () => {
  const [, [[, before]]] = await writer.call("step", { tag: 2, plan: { writes: ["watched"] }, hints: [] });
  answered = before + 1;
};
await write();
(async () => {
  for (;;) await Promise.all([write(), sleep(10)]);
})();

let [stale, stop] = [0, watcher.watch("list", "watched", () => {})];
for (let n = 0; n < 200; n++) {
  await sleep(Math.random() * 50);
  if (how === "again") stop();
  const least = answered;
  let stopNew;
  const [length] = await new Promise((seen) => (stopNew = watcher.watch("list", "watched", seen)));
  if (how === "again") stop = stopNew;
  else stopNew();
  stale += length < least;
}
console.log(stale);
process.exit(0);
