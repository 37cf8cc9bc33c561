// An option that is misspelled must not be ignored.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "../dist/index.js";

test("an unknown option is an error, and nothing is sent", async () => {
  const requests = [];
  const client = new Client("http://near", { fetch: async (url) => Promise.reject(new Error(requests.push(url))) });
  const [list, counter] = [client.session("smiths"), client.counter("stock")];
  const calls = [
    () => list.claim("milk", "ann", { for_s: 5 }),
    () => list.remove("milk", { only_seen: true }),
    () => list.checkout("ann", 0, { expected: new Map() }),
    () => list.prepare({ op: "add", item: "milk" }, { device: "phone" }),
    () => list.read({ order: true }),
    () => counter.take(1, { exactly: true }),
    () => client.session("smiths", { copy: 2 }),
    () => client.receipts({ wait_s: 5 }),
    () => new Client("http://near", { deadline: 5 }),
  ];
  for (const call of calls) await assert.rejects(async () => call(), { name: "TypeError", message: /there is no option/ });
  assert.deepEqual(requests, []);
});
