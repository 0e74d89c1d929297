// Channels and direct messages. The cluster keeps no cursors, so these are what make each message come once.

import { tell } from "./options.js";
import { Jumps, type Trail } from "./trail.js";

/** The last entry that has come from the account's inbox, and from each channel that it is in. */
export interface Cursors {
  inbox?: number;
  channels?: { [channel: string]: number };
  /** There may be one after a restore or a recovery. Keep it with the rest. */
  trail?: Trail;
}

/** A `message` or a `gap` without a `channel` is from the inbox, which holds the direct messages. */
export type Delivery<Body> =
  | { type: "message"; channel?: string; number: number; body: Body }
  /** With `unsure`, the cluster cannot tell how many were missed. It says at least 1, but there may be more, or none. */
  | { type: "gap"; channel?: string; number: number; missed: number; unsure?: boolean }
  | { type: "joined"; channel: string; number: number; after: number }
  | { type: "left"; channel: string; number: number };

export class Listener {
  /** Unknown until the cluster has said where "now" is. */
  #inbox: number | undefined;
  #channels = new Map<string, number>();
  #jumps = new Jumps();

  constructor(private readonly callback: (delivery: Delivery<never>) => void) {}

  get cursors(): Cursors | undefined {
    if (this.#inbox === undefined) return undefined;
    const { trail } = this.#jumps;
    return { inbox: this.#inbox, channels: Object.fromEntries(this.#channels), ...(trail && { trail }) };
  }

  start({ inbox = 0, channels = {}, trail }: Cursors): void {
    this.#inbox = inbox;
    this.#channels = new Map(Object.entries(channels));
    this.#jumps = new Jumps(trail, Object.keys(channels));
  }

  request(): string {
    const { trail, ...cursors } = this.cursors ?? {};
    return JSON.stringify({
      type: "listen",
      cursors: this.#inbox === undefined ? undefined : cursors,
      trail,
    });
  }

  deliver(delivery: Delivery<unknown>): void {
    const { type, channel, number } = delivery;
    this.#move(type === "joined" || type === "left" ? undefined : (channel ?? undefined), number);
    if (type === "joined") this.#move(channel, delivery.after);
    if (type === "left") {
      this.#channels.delete(channel);
      this.#jumps.forget(channel);
    }
    tell(this.callback, delivery as Delivery<never>);
  }

  /** Without a channel, it moves the inbox's cursor. */
  #move(channel: string | undefined, to: number): void {
    this.#jumps.note(channel, (channel === undefined ? this.#inbox : this.#channels.get(channel)) ?? 0, to);
    if (channel === undefined) this.#inbox = to;
    else this.#channels.set(channel, to);
  }
}
