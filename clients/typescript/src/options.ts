// Where a client connects, and how patient it is.

import type { SessionError } from "./errors.js";

export interface Options {
  /** Nodes, as `wss://host/play`. They are tried in turn from the first, so shuffle them to spread players. */
  urls: readonly string[];
  /**
   * The nodes that the session moves to when the cluster says that it would be served sooner there: `urls`. A
   * hint that names another address is ignored. With an empty list it stays where it is.
   */
  movesTo?: readonly string[];
  /** A function is asked again after a lost connection or a refusal, so the session can outlive one token. */
  token: string | (() => string | Promise<string>);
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
