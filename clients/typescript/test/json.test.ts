import assert from "node:assert/strict";
import { test } from "node:test";

import { parse, stringify } from "../dist/json.js";

test("an integer is a number while that is exact, and then a bigint", () => {
  const text = "[9007199254740991,9007199254740992,-9223372036854775808,18446744073709551615]";
  const values = [2 ** 53 - 1, 2n ** 53n, -(2n ** 63n), 2n ** 64n - 1n];
  assert.deepEqual(parse(text), values);
  assert.equal(stringify(values), text);
});

test("long runs of digits in strings, keys and floats are left alone", () => {
  const text = String.raw`{"12345678901234567890":"\\\" 12345678901234567890","f":[0.12345678901234567,1e21,true]}`;
  assert.deepEqual(parse(text), JSON.parse(text));
});

test("a number that may have been rounded is sent as a float", () => {
  assert.equal(stringify([2 ** 60]), "[1.152921504606847e+18]");
});

test("bytes are sent as an array", () => {
  assert.equal(stringify({ banner: Uint8Array.of(1, 2) }), '{"banner":[1,2]}');
  assert.equal(stringify({ banners: [Buffer.of(1, 2)] }), '{"banners":[[1,2]]}');
});

test("what JSON would mangle is refused", () => {
  for (const value of [
    NaN,
    Infinity,
    10n ** 400n,
    -(10n ** 400n),
    new Map(),
    new Set(),
    "⛵🐙".slice(0, 2),
  ]) {
    assert.throws(() => stringify({ value }), TypeError);
  }
});
