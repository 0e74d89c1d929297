// The TypeScript part of clients/time.sh.

import { connect } from "@unzoned/client";

/** Microseconds for each call, the second time round. */
async function time(calls: number, atOnce: number, call: () => Promise<unknown>): Promise<string> {
  let start = 0;
  for (let round = 0; round < 2; round++) {
    start = performance.now();
    for (let sent = 0; sent < calls; sent += atOnce) await Promise.all(Array.from({ length: atOnce }, call));
  }
  return (((performance.now() - start) * 1000) / calls).toFixed(1);
}

const client = await connect({ urls: [process.argv[2]!], token: `dev:${process.pid}` });
const numbers = Array.from({ length: 20_000 }, (_, n) => n * 7919);
const inTurn = await time(2_000, 1, () => client.call("count"));
const atOnce = await time(50_000, 50_000, () => client.call("count"));
console.log(inTurn, atOnce, await time(200, 1, () => client.call("repeat", { numbers })));
client.close();
