// The messages of docs/reference/protocol.md, and its limits.

import type { Cursors, Delivery } from "./listener.js";

export const SUBPROTOCOL = "unzoned.json";
export const MAX_UNACKNOWLEDGED = 1024;
export const MAX_FRAME_BYTES = 256 * 1024;
/** Of the arguments of a task that is sent before `opened` has come. */
export const MAX_EARLY_TASK_BYTES = 1024;
export const MAX_NAME_BYTES = 128;
export const MAX_KEY_BYTES = 512;
export const MAX_TOKEN_BYTES = 8 * 1024;
export const MAX_DEPTH = 32;
/** How far a takeover's number jumps, to clear the other device's resumes that are still on their way. */
export const TAKEOVER_STEP = 2n ** 20n;

export type ServerMessage =
  | { type: "made"; session: string }
  | { type: "opened"; session: string; next: number }
  | { type: "committed"; seq: number; reply: unknown }
  | { type: "rejected"; seq: number; code: string; message: string }
  | { type: "busy"; seq: number; retry_after_ms: number }
  | { type: "changed"; key: string; value: unknown }
  | { type: "listening"; cursors: Cursors }
  | Delivery<unknown>
  | { type: "move"; address: string; cell: number }
  | { type: "pong" }
  | { type: "logged_out" }
  | { type: "error"; code: string; message: string; key?: string; highest?: number | bigint };

export function byteLength(text: string): number {
  return new TextEncoder().encode(text).length;
}
