import assert from "node:assert/strict";
import { test } from "node:test";

import { unpack } from "../dist/msgpack.js";

const read = (hex: string) => unpack(Buffer.from(hex, "hex"));

test("every form of MessagePack is read as a node's JSON would have it", () => {
  const forms: [string, unknown][] = [
    ["957fffc0c2c3", [127, -1, null, false, true]],
    ["93ccffcdffffceffffffff", [255, 65535, 2 ** 32 - 1]],
    ["93d080d1feffd280000001", [-128, -257, 1 - 2 ** 31]],
    ["93cf001fffffffffffffcfffffffffffffffffd38000000000000000", [2 ** 53 - 1, 2n ** 64n - 1n, -(2n ** 63n)]],
    ["93ca3fc00000cb3ff8000000000000ca7fc00000", [1.5, 1.5, null]],
    ["94a2c3a9d90161da000162db00000003efbbbf", ["é", "a", "b", "\ufeff"]],
    ["93c40107c5000108c60000000109", [[7], [8], [9]]],
    ["92dc000101dd0000000102", [[1], [2]]],
    ["93810701de0001a16102df00000001c303", [{ 7: 1 }, { a: 2 }, { true: 3 }]],
    ["81a95f5f70726f746f5f5f01", JSON.parse('{"__proto__": 1}')],
  ];
  for (const [hex, value] of forms) assert.deepEqual(read(hex), value, hex);
});

test("MessagePack that is cut short or unknown is refused", () => {
  for (const hex of ["", "a261", "ddffffffff", "cd01", "c1"]) assert.throws(() => read(hex), RangeError, hex);
});
