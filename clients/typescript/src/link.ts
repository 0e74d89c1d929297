// One connection to one node, and the judgement of whether that node is still there.

import { parse } from "./json.js";
import { unpack, unwrap } from "./msgpack.js";
import type { Options } from "./options.js";
import { SUBPROTOCOL, type ServerMessage } from "./protocol.js";

/** Time is counted in these, so a tab that was frozen does not wake to blame its node. */
export const TICK_MS = 250;
/** How long a node may be quiet before it is pinged, if it owes an answer and if it does not. */
const PING_WHEN_WAITING_MS = 2 * TICK_MS;
const PING_WHEN_IDLE_MS = 3_000;
/** A node that is alive and answers no task is probably no slower than the next would be. */
const PATIENCE_MS = 10_000;

/** `stalled` if the node was heard, but answered no task. */
export type Loss = "closed" | "silent" | "stalled";

export interface LinkOwner {
  /** Whether the node owes a final answer. `busy` is none. */
  isWaiting(): boolean;
  /** Since the last answer. Each doubles the patience, since a resume starts a long task afresh. */
  stalls?(): number;
  connected(): void;
  received(message: ServerMessage): void;
  /** The last call. */
  lost(reason: string, how: Loss): void;
}

export class Link {
  /** Neither wait is shorter than this. */
  leastWaitMs = 0;
  ageMs = 0;
  readonly #socket: WebSocket;
  readonly #ticker = setInterval(() => this.#tick(), TICK_MS);
  /** Up to twice as long, so that a crowd does not leave at once. */
  readonly #patienceMs = PATIENCE_MS * (1 + Math.random());
  /** One for each ping that is unanswered. */
  readonly #onPongs: (() => void)[] = [];
  #quietMs = 0;
  #stalledMs = 0;
  /** Since the connection was asked for or a ping was sent, unless the node has been heard since. */
  #unheardMs: number | undefined = 0;

  constructor(
    url: string,
    Socket: NonNullable<Options["WebSocket"]>,
    private readonly silenceMs: number,
    public owner: LinkOwner,
  ) {
    try {
      this.#socket = new Socket(url, SUBPROTOCOL) as WebSocket;
    } catch (error) {
      clearInterval(this.#ticker);
      throw error;
    }
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = () => {
      this.#heard();
      this.owner.connected();
    };
    this.#socket.onmessage = ({ data }) => this.#receive(data);
    this.#socket.onclose = () => this.#lose("the connection was closed", "closed");
    // A browser keeps the reason to itself.
    this.#socket.onerror = (event) => this.#lose((event as ErrorEvent).message ?? "no connection", "closed");
  }

  send(frame: string): void {
    this.#socket.send(frame);
  }

  ping(onPong = () => {}): void {
    this.#onPongs.push(onPong);
    this.send('{"type":"ping"}');
  }

  /** The node has paid something that it owed. */
  progressed(): void {
    this.#stalledMs = 0;
  }

  /** The owner hears nothing more. */
  close(): void {
    clearInterval(this.#ticker);
    const socket: WebSocket & { terminate?(): void } = this.#socket;
    socket.onopen = socket.onmessage = socket.onclose = null;
    socket.onerror = () => {};
    // `ws` would wait half a minute for a dead node to say goodbye, and keep its process alive.
    if (socket.terminate) socket.terminate();
    else socket.close();
  }

  #heard(): void {
    this.#quietMs = 0;
    this.#unheardMs = undefined;
  }

  #receive(data: unknown): void {
    let message;
    try {
      message = (
        typeof data === "string" ? unwrap(parse(data)) : unpack(new Uint8Array(data as ArrayBuffer))
      ) as ServerMessage | null;
    } catch {}
    if (!message?.type) return this.#lose("it does not speak the protocol", "closed");
    this.#heard();
    if (message.type === "pong") this.#onPongs.shift()?.();
    this.owner.received(message);
  }

  #tick(): void {
    const isWaiting = this.owner.isWaiting();
    this.ageMs += TICK_MS;
    this.#quietMs += TICK_MS;
    this.#stalledMs = isWaiting ? this.#stalledMs + TICK_MS : 0;
    if (this.#stalledMs >= Math.max(this.#patienceMs * 2 ** (this.owner.stalls?.() ?? 0), this.leastWaitMs)) {
      return this.#lose("it answers no task", "stalled");
    }
    if (this.#unheardMs !== undefined) {
      this.#unheardMs += TICK_MS;
      if (this.#unheardMs >= Math.max(this.silenceMs, this.leastWaitMs)) this.#lose("it is silent", "silent");
    } else if (
      this.#quietMs >= (this.#stalledMs >= PING_WHEN_WAITING_MS ? PING_WHEN_WAITING_MS : PING_WHEN_IDLE_MS)
    ) {
      this.#unheardMs = 0;
      this.ping();
    }
  }

  #lose(reason: string, how: Loss): void {
    this.close();
    this.owner.lost(reason, how);
  }
}
