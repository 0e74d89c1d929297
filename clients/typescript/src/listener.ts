// Channels and direct messages. The cluster keeps no cursors, so these are what make each message come once.

import { tell } from "./options.js";

/** The last entry that has come from the account's inbox, and from each channel that it is in. */
export interface Cursors {
  inbox?: number;
  channels?: { [channel: string]: number };
}

/** A `message` or a `gap` without a `channel` is from the inbox, which holds the direct messages. */
export type Delivery<Body> =
  | { type: "message"; channel?: string; number: number; body: Body }
  | { type: "gap"; channel?: string; number: number; missed: number }
  | { type: "joined"; channel: string; number: number; after: number }
  | { type: "left"; channel: string; number: number };

export class Listener {
  /** Unknown until the cluster has said where "now" is. */
  #inbox: number | undefined;
  #channels = new Map<string, number>();

  constructor(private readonly callback: (delivery: Delivery<never>) => void) {}

  get cursors(): Cursors | undefined {
    return this.#inbox === undefined
      ? undefined
      : { inbox: this.#inbox, channels: Object.fromEntries(this.#channels) };
  }

  start({ inbox = 0, channels = {} }: Cursors): void {
    this.#inbox = inbox;
    this.#channels = new Map(Object.entries(channels));
  }

  request(): string {
    return JSON.stringify({ type: "listen", cursors: this.cursors });
  }

  deliver(delivery: Delivery<unknown>): void {
    const { type, channel, number } = delivery;
    if (type === "joined" || type === "left" || channel == null) this.#inbox = number;
    else this.#channels.set(channel, number);
    if (type === "joined") this.#channels.set(channel, delivery.after);
    if (type === "left") this.#channels.delete(channel);
    tell(this.callback, delivery as Delivery<never>);
  }
}
