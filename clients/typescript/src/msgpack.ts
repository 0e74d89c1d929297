// Reads MessagePack into the values that a node's JSON would have given.

import { stringify } from "./json.js";

const utf8 = new TextDecoder("utf-8", { ignoreBOM: true });

/** Throws a `RangeError` if the bytes are cut short, or hold an extension value. */
export function unpack(bytes: Uint8Array): unknown {
  const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.byteLength);
  let at = 0;

  /** Returns where the next `size` bytes start. */
  function take(size: number): number {
    if (at + size > bytes.length) throw new RangeError("MessagePack is cut short");
    return (at += size) - size;
  }

  function integer(size: number, isSigned = false): number | bigint {
    const start = take(size);
    if (size === 8) {
      const large = isSigned ? view.getBigInt64(start) : view.getBigUint64(start);
      return Number.isSafeInteger(Number(large)) ? Number(large) : large;
    }
    let value = isSigned ? view.getInt8(start) : view.getUint8(start);
    for (let next = 1; next < size; next++) value = value * 256 + view.getUint8(start + next);
    return value;
  }

  function list(count: number): unknown[] {
    const items = [];
    while (items.length < count) items.push(value());
    return items;
  }

  function map(count: number): object {
    const entries: [any, unknown][] = [];
    while (entries.length < count) entries.push([value(), value()]);
    // A player's text may read like another key, such as `None`. The text stays, and the other gets underscores.
    const taken = new Set(entries.map(([key]) => key));
    for (const entry of entries.filter(([key]) => typeof key !== "string")) {
      entry[0] = asText(entry[0]);
      while (taken.has(entry[0])) entry[0] += "_";
      taken.add(entry[0]);
    }
    return Object.fromEntries(entries);
  }

  const length = (size: number): number => integer(size) as number;
  const raw = (size: number): Uint8Array => bytes.subarray(take(size), at);
  const finite = (float: number): number | null => (Number.isFinite(float) ? float : null);

  function value(): unknown {
    const marker = view.getUint8(take(1));
    if (marker < 0x80) return marker;
    if (marker >= 0xe0) return marker - 0x100;
    if (marker < 0x90) return map(marker - 0x80);
    if (marker < 0xa0) return list(marker - 0x90);
    if (marker < 0xc0) return utf8.decode(raw(marker - 0xa0));
    if (marker === 0xc0) return null;
    if (marker === 0xc2 || marker === 0xc3) return marker === 0xc3;
    if (marker >= 0xc4 && marker <= 0xc6) return Array.from(raw(length(1 << (marker - 0xc4))));
    if (marker === 0xca) return finite(view.getFloat32(take(4)));
    if (marker === 0xcb) return finite(view.getFloat64(take(8)));
    if (marker >= 0xcc && marker <= 0xd3) return integer(1 << (marker & 3), marker >= 0xd0);
    if (marker >= 0xde) return map(length(2 << (marker - 0xde)));
    if (marker >= 0xdc) return list(length(2 << (marker - 0xdc)));
    if (marker >= 0xd9) return utf8.decode(raw(length(1 << (marker - 0xd9))));
    throw new RangeError(`MessagePack's marker ${marker} is not supported`);
  }

  return value();
}

/** A tuple of numbers is `"1,2"`. Any other key that has parts is JSON, so that no two become the same. */
function asText(key: unknown): string {
  const isNumber = (part: unknown) => typeof part === "number" || typeof part === "bigint";
  return typeof key !== "object" || (Array.isArray(key) && key.every(isNumber))
    ? String(key)
    : stringify(key);
}

/** A message in JSON carries a value that JSON cannot say as `{"$msgpack": [bytes]}`. This unpacks it. */
export function unwrap(message: any): unknown {
  for (const field of ["reply", "value", "body"]) {
    const bytes = message[field]?.$msgpack;
    if (Array.isArray(bytes) && Object.keys(message[field]).length === 1)
      message[field] = unpack(Uint8Array.from(bytes));
  }
  return message;
}
