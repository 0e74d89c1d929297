// JSON without rounding. The built-in parser does the work, and integers beyond 2^53 pass through it
// disguised as strings.

import { MAX_DEPTH } from "./protocol.js";

/** No player can forge a disguise, since this never leaves the process. */
const MARK = `#${Math.random().toString(36).slice(2)}${Math.random().toString(36).slice(2)}#`;
const DISGUISED = new RegExp(`"${MARK}([-+.e\\d]+)"`, "g");
const HALF_A_CHARACTER = /\p{Surrogate}/u;
/** Written out, since engines then skip ahead, where `\d{16}` starts again at every digit. */
const LONG_NUMBER = new RegExp("\\d".repeat(16));
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|[-+.\deE]+/g;

/** An integer that no `number` holds exactly becomes a `bigint`. */
export function parse(text: string): unknown {
  if (!LONG_NUMBER.test(text)) return JSON.parse(text);
  const isUnsafe = (token: string) => /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token));
  return JSON.parse(
    text.replace(STRING_OR_NUMBER, (token) => (isUnsafe(token) ? `"${MARK}${token}"` : token)),
    (_, value) =>
      typeof value === "string" && value.startsWith(MARK) ? BigInt(value.slice(MARK.length)) : value,
  );
}

/** Throws a `TypeError` for what JSON would change without a word, or a node could not read. */
export function stringify(value: unknown): string {
  return isPlain(value, 0) ? JSON.stringify(value) : JSON.stringify(value, disguise).replace(DISGUISED, "$1");
}

/** Whether `disguise` would leave it all as it is. To be called for each value makes `JSON.stringify` far slower. */
function isPlain(value: unknown, depth: number): boolean {
  if (typeof value === "number") return Math.abs(value) <= Number.MAX_SAFE_INTEGER;
  if (typeof value === "string") return !HALF_A_CHARACTER.test(value);
  if (typeof value === "boolean" || value == null) return true;
  // One that holds itself is left to `JSON.stringify`, which says so.
  if (depth > MAX_DEPTH) return false;
  if (Array.isArray(value)) return !("toJSON" in value) && value.every((item) => isPlain(item, depth + 1));
  if (Object.getPrototypeOf(value) !== Object.prototype) return false;
  const fields = value as Record<string, unknown>;
  for (const key in fields) if (HALF_A_CHARACTER.test(key) || !isPlain(fields[key], depth + 1)) return false;
  return true;
}

function disguise(this: Record<string, unknown>, key: string, value: unknown): unknown {
  // Node's `Buffer` has a `toJSON`, which has made `value` something else.
  if (this[key] instanceof Uint8Array) return Array.from(this[key]);
  if (typeof value === "bigint") {
    if (!Number.isFinite(Number(2n * value)))
      throw new TypeError(`\`${key}\` is too large for a node to read`);
    return `${MARK}${value}`;
  }
  if (typeof value === "number") {
    if (!Number.isFinite(value)) throw new TypeError(`\`${key}\` is ${value}, which JSON cannot carry`);
    // It may have been rounded already. As a float, it is refused by a parameter that wants an integer.
    if (Math.abs(value) > Number.MAX_SAFE_INTEGER) return `${MARK}${value.toExponential()}`;
  }
  if (HALF_A_CHARACTER.test(key) || (typeof value === "string" && HALF_A_CHARACTER.test(value))) {
    throw new TypeError(
      `\`${key}\` has half of a character: cut text with \`Array.from\`, and not \`slice\``,
    );
  }
  if (value instanceof Uint8Array) return Array.from(value);
  if (value instanceof Map || value instanceof Set) {
    throw new TypeError(`\`${key}\` is a ${value.constructor.name}: send a plain object or an array`);
  }
  return value;
}
