// The conformance suite has no clock to turn, so this holds the client to going back by degrees.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "../dist/index.js";

test("lists return by degrees and stay", async ({ mock }) => {
  let now = 0;
  let isDown = true;
  mock.method(performance, "now", () => now);
  let served;
  const fetch = async (url, { body }) => {
    const node = new URL(url).hostname;
    if (node === "near" && isDown) throw Object.assign(new Error(), { code: "ECONNREFUSED" });
    served = node;
    return Response.json({ token: "token", id: JSON.parse(body).id });
  };
  const client = new Client(["http://near", "http://far"], { fetch });
  const servedBy = (list) => client.session(list).add("milk").then(() => served);
  const atNear = async (seconds) => {
    now = seconds * 1000;
    const lists = [];
    for (let n = 0; n < 1000; n++) if ((await servedBy(`list-${n}`)) === "near") lists.push(n);
    return lists;
  };

  assert.equal(await servedBy("any"), "far");
  isDown = false;
  const [away, early, later, home] = [await atNear(4), await atNear(10), await atNear(15), await atNear(25)];
  assert.deepEqual([away.length, home.length], [0, 1000]);
  assert.ok(Math.abs(early.length - 250) < 50 && Math.abs(later.length - 500) < 50);
  assert.ok(early.every((list) => later.includes(list)));
});
