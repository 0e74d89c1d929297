// The page: logs in, watches the world, and turns clicks into tasks. Nothing here handles a lost node.

import { connect } from "@unzoned/client";

import { BERTHS, BOTS, type Point, SECTORS, SPAN, itemName, shipName } from "../chart.js";
import type { Game } from "../game.js";
import { showAuctions } from "./auctions.js";
import { showChat } from "./chat.js";
import { add, byId, figure, notify } from "./dom.js";
import { NodesPanel } from "./nodes.js";
import { Sea } from "./sea.js";

const PRICE = 50;
const BROADSIDE_TARGETS = 4;

const me = Number((sessionStorage.berth ??= await (await fetch("/berth", { method: "POST" })).text()));
const sea = new Sea(byId("sea"), me);
const nodes = await NodesPanel.load();
const client = await connect<Game>({
  urls: nodes.urls,
  token: `dev:${me}`,
  silenceMs: 1_000,
  onStatus: (status) => nodes.show(status),
}).catch((error) => {
  notify(error.message);
  throw error;
});

/** Times a task, and tells the player if it is rejected. */
function play<Reply>(task: Promise<Reply>, then?: (reply: Reply) => void): void {
  nodes.time(task).then(then, (error) => notify(error.message));
}

function sail(to: Point, sector = sea.sector): void {
  play(client.call("sail", { sector, ...to, chat: true }));
}

function strike(target = sea.target()): void {
  if (target !== undefined) play(client.call("strike", { target }), () => sea.fireAt(target));
}

function broadside(): void {
  const targets = sea.nearest(BROADSIDE_TARGETS);
  play(client.call("broadside", { targets }), () => targets.forEach((target) => sea.fireAt(target)));
}

function buy(seller = sea.target()): void {
  if (seller === undefined) return;
  play(client.call("buy", { seller, price: PRICE }), ({ item }) =>
    notify(`You bought the ${itemName(item)} from the ${shipName(seller)} for ${PRICE} gold.`),
  );
}

function raid(): void {
  play(client.call("hit_boss", { boss: sea.sector }), () => sea.fireAt("boss"));
}

const orders = { strike, broadside, buy, raid };
const keys: Record<string, keyof typeof orders> = { f: "strike", b: "broadside", t: "buy", r: "raid" };
for (const [id, order] of Object.entries(orders)) byId(id).onclick = () => order();
onkeydown = ({ key, target, ctrlKey, metaKey }) => {
  const order = keys[key.toLowerCase()];
  if (order && !ctrlKey && !metaKey && !(target instanceof HTMLInputElement)) orders[order]();
};
byId("sea").onclick = ({ offsetX: x, offsetY: y }) => {
  const hit = sea.click({ x, y });
  if (hit === "boss") raid();
  else if (typeof hit === "number") strike(hit);
  else sail(hit);
};

const HARBOUR = { x: 0.4 * SPAN, y: 0.55 * SPAN };
const tabs = SECTORS.map(({ name }, sector) => {
  const tab = add(byId("sectors"), "button", name);
  tab.onclick = () => sail(HARBOUR, sector);
  client.watch("boss", sector, (boss) => boss && sea.showBoss(sector, boss));
  return tab;
});
for (const account of [...BOTS, ...BERTHS]) {
  client.watch("ship", account, (ship) => {
    // One that has never been written is still in port.
    if (!ship?.rev) return;
    sea.showShip(account, ship);
    byId("ships").textContent = figure(sea.ships);
    if (account !== me) return;
    byId("hull").textContent = figure(ship.hull);
    tabs.forEach((tab, sector) => (tab.ariaCurrent = `${sector === ship.sector}`));
  });
}
client.watch("player", me, (player) => {
  byId("gold").textContent = figure(player?.gold ?? 0);
  byId("xp").textContent = figure(player?.xp ?? 0);
});
client.watch("pack", me, (pack) => (byId("items").textContent = figure(pack?.items ?? 0)));

showAuctions(client, me, play);
await showChat(client, me, play, sea);
sail(HARBOUR, 0);
