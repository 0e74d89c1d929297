// Following a node's hint to another node, without giving up the old connection until the new one works.
//
//   move ──> connecting ──> connected ── no task is out: resume ──> resuming ── opened ──> the spare takes over
//                └──────────────┴────────── a close, an error or silence ─┴──> the old connection carries on
//
// Tasks use the old connection until the resume is sent, and then follow right behind it. So the most that a
// task waits for is the resume's one commit. Pushes come from the old connection until `opened`.

import type { Link, LinkOwner } from "./link.js";
import type { Outbox } from "./outbox.js";
import type { ServerMessage } from "./protocol.js";
import { type Timer, after } from "./time.js";

/** A session that always has tasks out moves after this long all the same, and sends them again. */
const WAIT_FOR_A_LULL_MS = 500;

export interface MoveOwner {
  /** The last call. The spare connection has the session, and needs a new owner. */
  arrived(next: number): void;
  /** The last call. `code` is that of the node's error, if it sent one. */
  failed(code?: string): void;
}

export class Move {
  readonly link: Link;
  #step: "connecting" | "connected" | "resuming" = "connecting";
  #deadline: Timer | undefined;

  constructor(
    connect: (owner: LinkOwner) => Link,
    private readonly resume: () => string,
    private readonly silenceMs: number,
    private readonly outbox: Outbox,
    private readonly owner: MoveOwner,
  ) {
    this.link = connect({
      isWaiting: () => this.isResuming,
      connected: () => {
        this.#step = "connected";
        this.#deadline = setTimeout(() => this.#resume(), WAIT_FOR_A_LULL_MS);
        this.resumeIfIdle();
      },
      received: (message) => this.#receive(message),
      lost: () => owner.failed(),
    });
  }

  /** If so, tasks go to the spare connection. */
  get isResuming(): boolean {
    return this.#step === "resuming";
  }

  resumeIfIdle(): void {
    if (this.#step === "connected" && this.outbox.unanswered === 0) this.#resume();
  }

  /** The owner hears nothing more. */
  cancel(): void {
    clearTimeout(this.#deadline);
    this.link.close();
  }

  #resume(): void {
    clearTimeout(this.#deadline);
    this.#deadline = after(this.silenceMs, () => this.owner.failed());
    this.#step = "resuming";
    this.link.send(this.resume());
    this.outbox.resuming();
  }

  #receive(message: ServerMessage): void {
    if (message.type === "error") return this.owner.failed(message.code);
    if (!this.isResuming) return;
    if (message.type === "busy") return this.outbox.busy(message.seq, message.retry_after_ms);
    if (message.type !== "opened") return;
    clearTimeout(this.#deadline);
    this.owner.arrived(message.next);
  }
}

/** The one of `urls` that is at this `host:port`. A token is sent to no other. */
export function destination(urls: readonly string[], address: string): string | undefined {
  return urls.find((url) => {
    const authority = url.split(/[/?]/)[2]!.toLowerCase();
    const usualPort = url.startsWith("wss:") ? 443 : 80;
    return [authority, `${authority}:${usualPort}`].includes(address.toLowerCase());
  });
}
