// The simulated players. Each is a session of the same client that the page uses, and plays at a person's pace.

import { setTimeout as sleep } from "node:timers/promises";

import { type Client, Rejection, SessionError, connect } from "@unzoned/client";

import { BERTHS, BOTS, LAIR, LOTS, type Point, SECTORS, SPAN, distance, shipName } from "../chart.js";
import type { Game, ShipView } from "../game.js";

const RAIDERS_IN = 4;
const GUN_RANGE = 260;
const CHATTER = [
  "Fair winds, all.",
  "Who bids so high for a bit of brass?",
  "More guns to the lair, it's barely scratched!",
  "Watch your wake, @!",
  "@, that was my good sail.",
  "Selling cheap, ask no questions.",
  "Anybody seen my anchor?",
  "Well shot, @.",
  "I count seven arms. Or nine.",
  "Parley, @? No? Very well.",
  "The ore is rich off the south cape.",
  "Last one to the lair buys the rum.",
];

/** Returns the function that sends them all home. It resolves when none has a task unanswered. */
export async function launchBots(urls: string[]): Promise<() => Promise<void>> {
  const clients = await Promise.all(
    BOTS.map((n) =>
      connect<Game>({ urls: urls.map((_, nth) => urls[(n + nth) % urls.length]!), token: `dev:${n}` }),
    ),
  );
  // They share one pair of eyes.
  const sea = new Map<number, ShipView>();
  const openLots = new Set<number>();
  for (const n of [...BOTS, ...BERTHS]) clients[0]!.watch("ship", n, (ship) => ship?.rev && sea.set(n, ship));
  for (const n of LOTS)
    clients[0]!.watch("lot", n, (lot) => (lot?.open ? openLots.add(n) : openLots.delete(n)));

  let isPlaying = true;
  const lives = clients.map(async (client, me) => {
    const bot = new Bot(client, me, sea, openLots);
    for (let act: Promise<unknown> = bot.sail(); ; act = bot.act()) {
      await act.catch((error) => {
        if (!(error instanceof Rejection || error instanceof SessionError)) throw error;
      });
      await sleep(between(200, 700));
      if (!isPlaying) return client.close();
    }
  });
  return async () => {
    isPlaying = false;
    await Promise.all(lives);
  };
}

class Bot {
  #sector: number;
  readonly #isRaider: boolean;

  constructor(
    private readonly client: Client<Game>,
    private readonly me: number,
    private readonly sea: Map<number, ShipView>,
    private readonly openLots: Set<number>,
  ) {
    this.#sector = me % SECTORS.length;
    this.#isRaider = me % RAIDERS_IN === 0;
  }

  act(): Promise<unknown> {
    const { client } = this;
    const [roll, near] = [Math.random() * 100, pick(this.#neighbours())];
    if (roll < 5) return this.sail();
    if (roll < 6) return client.call("say", { text: pick(CHATTER)!.replace("@", shipName(near ?? 0)) });
    if (roll < 7)
      return client.call("bid", {
        lot: pick(LOTS.filter((n) => this.openLots.has(n)).slice(0, 6)) ?? 0,
        raise: between(1, 10),
      });
    if (this.#isRaider) return client.call("hit_boss", { boss: this.#sector });
    if (roll < 18 && near !== undefined) return client.call("strike", { target: near });
    if (roll < 22 && near !== undefined) return client.call("buy", { seller: near, price: between(1, 100) });
    if (roll < 40) return client.call("craft", { recipe: between(0, 511) });
    return client.call("gather");
  }

  sail(): Promise<unknown> {
    if (Math.random() < 0.04) this.#sector = between(0, SECTORS.length - 1);
    const isGood = (to: Point) => distance(to, LAIR) > 230 && (!this.#isRaider || distance(to, LAIR) < 320);
    let to;
    do to = { x: between(0, SPAN - 1), y: between(0, SPAN - 1) };
    while (!isGood(to));
    return this.client.call("sail", { sector: this.#sector, ...to });
  }

  #neighbours(): number[] {
    const mine = this.sea.get(this.me);
    const isNear = (ship: ShipView) => ship.sector === mine?.sector && distance(ship, mine) < GUN_RANGE;
    return [...this.sea].filter(([n, ship]) => n !== this.me && isNear(ship)).map(([n]) => n);
  }
}

function between(least: number, most: number): number {
  return least + Math.floor(Math.random() * (most - least + 1));
}

function pick<T>(choices: T[]): T | undefined {
  return choices[between(0, choices.length - 1)];
}
