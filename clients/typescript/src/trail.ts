// The far jumps that the cursors have made. If a restored world is given up for another backup, nothing else tells how far
// the client had got.

type Jump = [from: number, to: number];

/** For the inbox and each channel, the far jumps of its cursor. The oldest comes first. */
export interface Trail {
  inbox?: Jump[];
  channels?: { [channel: string]: Jump[] };
}

/** The jump of any restore or recovery is longer. */
const FAR = 100_000;
const MAX_JUMPS = 8;

/** Where a channel is `undefined`, it is the inbox. */
export class Jumps {
  #jumps = new Map<string | undefined, Jump[]>();

  /** Takes what the trail has of the inbox and of these channels. */
  constructor({ inbox, channels = {} }: Trail = {}, kept: string[] = []) {
    if (inbox?.length) this.#jumps.set(undefined, [...inbox]);
    for (const [channel, jumps] of Object.entries(channels))
      if (kept.includes(channel)) this.#jumps.set(channel, [...jumps]);
  }

  /** There is none before the first jump. */
  get trail(): Trail | undefined {
    if (this.#jumps.size === 0) return undefined;
    const channels = [...this.#jumps].filter(([channel]) => channel !== undefined);
    return { inbox: this.#jumps.get(undefined) ?? [], channels: Object.fromEntries(channels) };
  }

  note(channel: string | undefined, from: number, to: number): void {
    if (Math.abs(to - from) <= FAR) return;
    const jump: Jump = [from, to];
    this.#jumps.set(channel, [...(this.#jumps.get(channel) ?? []), jump].slice(-MAX_JUMPS));
  }

  forget(channel: string): void {
    this.#jumps.delete(channel);
  }
}
