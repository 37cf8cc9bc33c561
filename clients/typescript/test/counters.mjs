// A counter has 64 bits, and a number 53.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "../dist/index.js";

test("an amount that a number cannot hold is not rounded", async () => {
  const fetch = async (_, { body }) => {
    const outcome = '"outcome": {"taken": 1, "left": 9007199254740993, "position": 1, "stamp": "1"}, "unheard": []';
    const told = body ? `"id": "${JSON.parse(body).id}", ${outcome}` : '"counter": {"value": 9007199254740993, "position": 1}';
    return new Response(`{"token": "token", ${told}}`);
  };
  const visits = new Client("http://near", { fetch }).counter("visits");
  const [{ counter }, { outcome }] = [await visits.read(), await visits.take(1)];
  assert.deepEqual([counter.position, outcome.taken], [1, 1]);
  assert.throws(() => counter.value, RangeError);
  assert.throws(() => outcome.left, RangeError);
});
