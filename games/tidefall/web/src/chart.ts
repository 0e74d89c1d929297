// What the page and the simulated players agree on. The game itself knows only numbers.

/** The world is seeded for this many, which gives it 20 lots. Few of them put to sea. */
export const ACCOUNTS = 600;
export const LOTS = range(20);
export const BOTS = range(66);
/** Accounts for people. Those that end in 9 have the most guns. */
export const BERTHS = range(12).map((n) => 109 + 10 * n);

/** Boss N lives in sector N. */
export const SECTORS = [
  { name: "Amber Shoals", boss: "The Kraken", shallow: "#17808f", deep: "#0a3d5c", hide: "#a8457d" },
  { name: "Widow's Reach", boss: "Old Gloam", shallow: "#2c5f96", deep: "#131f47", hide: "#d0603f" },
  { name: "Jade Sound", boss: "The Undertow", shallow: "#1b8771", deep: "#093c45", hide: "#7a5cc7" },
];

/** Positions run from 0 to 999 each way. */
export const SPAN = 1000;
export const LAIR = { x: 690, y: 340 };
export const FULL_HULL = 1_000;
export const FULL_HP = 1_000_000;

const FIRST = "Salty Black Merry Iron Silver Mad Swift Lucky Grey Red Bonny Wild Royal".split(" ");
const LAST =
  "Gull Marlin Widow Otter Heron Pearl Wren Fox Siren Crab Lark Comet Tern Eel Rose Moth Pike".split(" ");
const WARES = "Spyglass Sextant Cutlass Lantern Astrolabe Figurehead Compass".split(" ");
const MAKES = ["Brass", "Coral", "Ebony"];

export function shipName(account: number | string): string {
  return `${FIRST[Number(account) % FIRST.length]} ${LAST[Number(account) % LAST.length]}`;
}

export function itemName([maker, count]: [number, number]): string {
  return `${MAKES[maker % MAKES.length]} ${WARES[(maker + count) % WARES.length]}`;
}

export interface Point {
  x: number;
  y: number;
}

export function distance(a: Point, b: Point): number {
  return Math.hypot(a.x - b.x, a.y - b.y);
}

export function range(length: number): number[] {
  return Array.from({ length }, (_, n) => n);
}
