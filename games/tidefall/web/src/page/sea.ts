// The sector that the player is in: what is where on the canvas, and what is happening to it.

import { FULL_HP, FULL_HULL, LAIR, type Point, SECTORS, SPAN, distance, shipName } from "../chart.js";
import type { BossView, ShipView } from "../game.js";
import * as art from "./art.js";
import { figure } from "./dom.js";
import * as scenery from "./scenery.js";
import { Vessel } from "./vessel.js";

/** Ships keep this far from the edges, where the shores and the controls are. */
const MARGIN = { x: 90, y: 110 };
const SHIP_RADIUS = 28;
const BOSS_RADIUS = 70;
const SPEECH_S = 4;
/** A hidden tab draws nothing, so its effects never run out. */
const MAX_EFFECTS = 200;

/** Something brief. `draw` is given how far along it is, from 0 to 1. */
interface Effect {
  start: number;
  seconds: number;
  draw(progress: number): void;
}

export class Sea {
  sector = 0;
  readonly #pen: CanvasRenderingContext2D;
  readonly #views = new Map<number, ShipView>();
  readonly #vessels = new Map<number, Vessel>();
  readonly #bosses = new Map<number, BossView>();
  #effects: Effect[] = [];
  #target: number | undefined;
  /** In seconds. */
  #now = 0;

  constructor(
    private readonly canvas: HTMLCanvasElement,
    private readonly me: number,
  ) {
    this.#pen = canvas.getContext("2d")!;
    requestAnimationFrame((ms) => this.#frame(ms / 1000));
  }

  get ships(): number {
    return this.#vessels.size;
  }

  showShip(account: number, view: ShipView): void {
    this.#views.set(account, view);
    if (account === this.me && view.sector !== this.sector) {
      this.sector = Number(view.sector);
      this.#vessels.clear();
      this.#effects = [];
      return this.#views.forEach((view, account) => this.#place(account, view));
    }
    const vessel = this.#vessels.get(account);
    if (vessel && view.sunk > vessel.view.sunk) this.#hurt(vessel, "sunk!");
    else if (vessel && view.hull < vessel.view.hull)
      this.#hurt(vessel, `−${Number(vessel.view.hull) - Number(view.hull)}`);
    this.#place(account, view);
  }

  showBoss(sector: number, view: BossView): void {
    const before = this.#bosses.get(sector);
    this.#bosses.set(sector, view);
    if (!before || sector !== this.sector || view.rev === before.rev) return;
    const { x, y } = this.#onScreen(LAIR);
    const wound = { x: x + (Math.random() - 0.5) * 130, y: y + (Math.random() - 0.3) * 90 };
    this.#hurt(wound, view.kills > before.kills ? "slain!" : `−${Number(before.hp) - Number(view.hp)}`);
  }

  speak(account: number, text: string): void {
    const vessel = this.#vessels.get(account);
    if (vessel) vessel.speech = { text, until: this.#now + SPEECH_S };
  }

  fireAt(target: number | "boss"): void {
    const [from, to] = [
      this.#vessels.get(this.me),
      target === "boss" ? this.#onScreen(LAIR) : this.#vessels.get(target),
    ];
    if (from && to) this.#begin(0.35, (progress) => art.shot(this.#pen, from, to, progress));
  }

  /** The ship that was clicked last, or if that has gone, the nearest. */
  target(): number | undefined {
    if (!this.#vessels.has(this.#target ?? -1)) this.#target = this.nearest(1)[0];
    return this.#target;
  }

  nearest(count: number, to: Point = this.#vessels.get(this.me) ?? LAIR): number[] {
    const others = [...this.#vessels].filter(([account]) => account !== this.me);
    others.sort(([, a], [, b]) => distance(a, to) - distance(b, to));
    return others.slice(0, count).map(([account]) => account);
  }

  /** What is at this pixel: a ship, the boss, or a position in open water. */
  click(pixel: Point): number | "boss" | Point {
    const [ship = -1] = this.nearest(1, pixel);
    const vessel = this.#vessels.get(ship);
    if (vessel && distance(vessel, pixel) < SHIP_RADIUS) return (this.#target = ship);
    if (distance(this.#onScreen(LAIR), pixel) < BOSS_RADIUS) return "boss";
    const along = (at: number, length: number, margin: number) =>
      Math.max(0, Math.min(SPAN - 1, Math.round((SPAN * (at - margin)) / (length - 2 * margin))));
    const { clientWidth, clientHeight } = this.canvas;
    const spot = { x: along(pixel.x, clientWidth, MARGIN.x), y: along(pixel.y, clientHeight, MARGIN.y) };
    this.#begin(0.7, (progress) => art.ripple(this.#pen, this.#onScreen(spot), progress));
    return spot;
  }

  #place(account: number, view: ShipView): void {
    if (view.sector !== this.sector) return void this.#vessels.delete(account);
    const vessel =
      this.#vessels.get(account) ?? new Vessel(view, this.#onScreen(view), account === this.me ? 150 : 50);
    vessel.view = view;
    this.#vessels.set(account, vessel);
  }

  #onScreen({ x, y }: Point): Point {
    return {
      x: MARGIN.x + (x / SPAN) * (this.canvas.clientWidth - 2 * MARGIN.x),
      y: MARGIN.y + (y / SPAN) * (this.canvas.clientHeight - 2 * MARGIN.y),
    };
  }

  #hurt({ x, y }: Point, text: string): void {
    this.#begin(0.9, (progress) => art.blast(this.#pen, { x, y }, text, progress));
  }

  #begin(seconds: number, draw: Effect["draw"]): void {
    if (this.#effects.length < MAX_EFFECTS) this.#effects.push({ start: this.#now, seconds, draw });
  }

  #frame(now: number): void {
    requestAnimationFrame((ms) => this.#frame(ms / 1000));
    const seconds = Math.min(0.1, now - this.#now);
    this.#now = now;
    const mine = this.#vessels.get(this.me);
    for (const vessel of this.#vessels.values()) {
      vessel.steer(this.#onScreen(vessel.view), seconds);
      vessel.keepClearOf(this.#onScreen(LAIR), 2.1 * BOSS_RADIUS, seconds);
      if (vessel === mine) continue;
      for (const other of this.#vessels.values())
        vessel.keepClearOf(other, (other === mine ? 3.4 : 2) * SHIP_RADIUS, seconds);
    }
    this.#effects = this.#effects.filter((effect) => now < effect.start + effect.seconds);
    this.#draw();
  }

  #draw(): void {
    const [pen, now, look] = [this.#pen, this.#now, SECTORS[this.sector] ?? SECTORS[0]!];
    const [lair, boss] = [this.#onScreen(LAIR), this.#bosses.get(this.sector)];
    scenery.water(pen, this.sector, look, now);
    for (const vessel of this.#vessels.values()) art.wake(pen, vessel.wake);
    scenery.monster(pen, lair, look.hide, now);
    for (const [account, vessel] of this.#vessels) {
      if (account === this.me || account === this.#target) art.ring(pen, vessel, account === this.me, now);
      art.ship(pen, vessel, account, account === this.me, now);
    }
    for (const effect of this.#effects) effect.draw((now - effect.start) / effect.seconds);
    for (const [account, { x, y, view, speech }] of this.#vessels) {
      const isMarked = account === this.me || account === this.#target;
      if (isMarked) art.gauge(pen, { x, y: y + 48 }, 44, Number(view.hull) / FULL_HULL, "#63dfa4");
      if (isMarked) art.label(pen, { x, y: y + 66 }, account === this.me ? "You" : shipName(account), 12);
      if (speech && now < speech.until) art.bubble(pen, { x, y: y - 30 }, speech.text);
    }
    if (boss) {
      art.label(pen, { x: lair.x, y: lair.y - 124 }, `${look.boss}  ${figure(boss.hp)}`, 14);
      art.gauge(pen, { x: lair.x, y: lair.y - 114 }, 190, Number(boss.hp) / FULL_HP, "#ff7d70");
    }
  }
}
