// Plays the page in a real browser, beside a shepherd who plays from Node.

import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";

import { connect } from "@unzoned/client";

import type { Game } from "../src/game.js";
import { stage } from "./stage.js";

test("a shepherd in a browser", { timeout: 180_000 }, async (t) => {
  const { nodes, keys, open, operate } = await stage(t);
  const bob = await connect<Game>({ urls: nodes.map(({ url }) => url), token: "dev:bob" });
  t.after(() => bob.close());
  const [own, seen] = [await bob.call("arrive", { x: 0, y: 200 }), new EventEmitter()];
  const note = (what: string) => (member: { id: number; look: object | string }) =>
    void (member.id !== own && "Shepherd" in Object(member.look) && seen.emit(what, member));
  bob.near("meadow", "bob", { onEnter: note("entered"), onChange: note("changed"), onLeave: note("left") });
  const after = async (what: string, deed: Promise<unknown>) =>
    (await Promise.all([once(seen, what), deed]))[0][0];
  const [[arrival], page] = await Promise.all([once(seen, "entered"), open("annabel")]);
  const enter = async (label: string, text: string) => {
    await page.getByLabel(label).fill(text);
    await page.getByLabel(label).press("Enter");
  };

  await t.test("sees sheep, and is seen to arrive, walk and hide", async () => {
    assert.deepEqual(arrival.look, { Shepherd: { name: "annabel", hiding: false } });
    await page.getByText(/\d\d in sight/).waitFor();
    assert((await after("changed", page.locator("canvas").click({ position: { x: 190, y: 230 } }))).x < 0);
    assert.equal((await after("left", page.getByLabel("Hide").check())).look.Shepherd.name, "annabel");
  });

  await t.test("hears what is said as plain text", async () => {
    await bob.call("say", { text: "<b>baa</b>" });
    await enter("Message", "hello");
    for (const line of ["bob: <b>baa</b>", "annabel: hello"]) await page.getByText(line).waitFor();
  });

  await t.test(
    "buys one bale though its node dies and the service fails, and sells it for a place",
    async () => {
      await enter("Receipt", "r1");
      process.kill(nodes[0]!.pid, "SIGKILL");
      await page.getByText("10 wool").waitFor();
      await enter("Receipt", "r1");
      await page.getByText("Your receipt is collected").waitFor();
      assert(keys.length > 1 && new Set(keys).size === 1);
      await page.getByRole("button", { name: "Sell" }).click();
      await page.getByText("You are number 1 of 1").waitFor();
      if (process.env.SCREENSHOT) await page.screenshot({ path: process.env.SCREENSHOT });
      let line = "";
      const read = ["sales", "--reader", "warehouse", "--once", "--as", "clerk", "--", "cat"];
      while (!line) line = await operate("events", ...read);
      assert.equal(JSON.parse(line).body, 10);
    },
  );

  await t.test("is erased, and then no export names it", async () => {
    assert.match(await operate("export"), /annabel/);
    page.once("dialog", (dialog) => void dialog.accept());
    await page.getByRole("button", { name: "Erase" }).click();
    await page.getByText("the account has been erased").waitFor();
    while ((await operate("export")).includes("annabel"));
  });

  await t.test("is thrown out by a ban, and stays out", async () => {
    const rogue = await open("rogue");
    await operate("call", "--as", "warden", "--operator", "ban", "account=rogue");
    await rogue.getByText("you are banned").waitFor();
    await rogue.reload();
    await rogue.getByText("you are banned").waitFor();
  });
});
