// Where a client connects, and how patient it is.

import type { SessionError } from "./errors.js";
import { isWait } from "./time.js";

export interface Options {
  /** Nodes, as `wss://host/play`. They are tried in turn from the first, so shuffle them to spread players. */
  urls: readonly string[];
  /**
   * The nodes that the session moves to when the cluster says that it would be served sooner there: `urls`. A
   * hint that names another address is ignored. With an empty list it stays where it is.
   */
  movesTo?: readonly string[];
  /** A function is asked for each connection, and again if it fails, takes over 10 s, or gives a bad token. */
  token: string | (() => string | Promise<string>);
  /** A session of the same account to take from the device that has it, in place of opening a new one. */
  takeOver?: string;
  /** For showing the player what is going on. The client needs no help to recover. */
  onStatus?: (status: Status) => void;
  /** How long `connect` tries: 30 s. Once a session is open, the client never gives up. */
  openTimeoutMs?: number;
  /** How long a node may leave a connection or a ping unanswered: 2 s. It doubles while no node does better. */
  silenceMs?: number;
  /** With this many tasks unanswered, more are rejected as `backlog`: 65,536. */
  maxBacklog?: number;
  /** Another class with the interface of a browser's `WebSocket`. */
  WebSocket?: new (url: string, protocol: string) => unknown;
}

export type Settings = Options & Required<Omit<Options, "takeOver" | "onStatus">>;

/** A copy that has been checked, with its defaults filled in. */
export function settle(options: Options): Settings {
  const settings = {
    token: options.token,
    takeOver: options.takeOver ?? undefined,
    onStatus: options.onStatus,
    urls: [...options.urls],
    movesTo: [...(options.movesTo ?? options.urls)],
    openTimeoutMs: options.openTimeoutMs ?? 30_000,
    silenceMs: options.silenceMs ?? 2_000,
    maxBacklog: options.maxBacklog ?? 65_536,
    WebSocket: options.WebSocket ?? globalThis.WebSocket,
  };
  const { urls, movesTo, token, openTimeoutMs, silenceMs, maxBacklog } = settings;
  if (urls.length === 0 || ![...urls, ...movesTo].every((url) => /^wss?:\/\//.test(url))) {
    throw new TypeError(
      "`urls` lists one node or more, such as ws://localhost:7001/play, and `movesTo` any number",
    );
  }
  if (!["string", "function"].includes(typeof token))
    throw new TypeError("`token` is a string or a function");
  if (![openTimeoutMs, silenceMs].every(isWait))
    throw new RangeError("`openTimeoutMs` and `silenceMs` are 0 or more");
  if (!(maxBacklog >= 1)) throw new RangeError("`maxBacklog` is 1 or more");
  return settings;
}

export type Status =
  | { state: "connected"; url: string }
  | { state: "reconnecting"; url: string; reason: string }
  | { state: "ended"; error: SessionError };

/** Calls the game's own code. What that throws is reported as uncaught, and leaves the client in one piece. */
export function tell<T>(callback: ((value: T) => void) | undefined, value: T): void {
  try {
    callback?.(value);
  } catch (error) {
    queueMicrotask(() => {
      throw error;
    });
  }
}
