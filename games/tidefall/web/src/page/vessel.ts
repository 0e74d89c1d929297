// A ship as it is shown. In the game a ship is wherever it last sailed to, and here it steers for that spot.

import { type Point, distance } from "../chart.js";
import type { ShipView } from "../game.js";

const TURN_PER_S = 2.4;
const WAKE_POINTS = 22;
const WAKE_STEP = 4;

/** In pixels. */
export class Vessel implements Point {
  x: number;
  y: number;
  heading = Math.random() * 2 * Math.PI;
  /** Oldest first. */
  readonly wake: Point[] = [];
  speech: { text: string; until: number } | undefined;
  #speed = 0;

  constructor(
    public view: ShipView,
    { x, y }: Point,
    private readonly topSpeed: number,
  ) {
    [this.x, this.y] = [x, y];
  }

  /** Only for looks: the game lets ships lie anywhere. */
  keepClearOf(obstacle: Point, berth: number, seconds: number): void {
    const away = distance(this, obstacle);
    if (away >= berth || away === 0) return;
    const push = ((berth - away) / away) * Math.min(1, 6 * seconds);
    this.x += (this.x - obstacle.x) * push;
    this.y += (this.y - obstacle.y) * push;
  }

  steer(to: Point, seconds: number): void {
    const away = distance(this, to);
    const bearing = Math.atan2(to.y - this.y, to.x - this.x) - this.heading;
    const off = Math.atan2(Math.sin(bearing), Math.cos(bearing));
    if (away > 6) this.heading += Math.sign(off) * Math.min(Math.abs(off), TURN_PER_S * seconds);
    // Slowing in a turn keeps it from circling its goal.
    const wanted = away > 6 ? Math.min(this.topSpeed, away) * Math.max(0.2, Math.cos(off)) : 0;
    this.#speed += (wanted - this.#speed) * Math.min(1, 4 * seconds);
    this.x += Math.cos(this.heading) * this.#speed * seconds;
    this.y += Math.sin(this.heading) * this.#speed * seconds;

    const last = this.wake.at(-1);
    if (!last || distance(last, this) > WAKE_STEP) this.wake.push({ x: this.x, y: this.y });
    if (this.wake.length > WAKE_POINTS || this.#speed < 3) this.wake.shift();
  }
}
