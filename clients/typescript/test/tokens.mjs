// Tokens go into the URL of a read, and those of a busy list are long.

import assert from "node:assert/strict";
import { test } from "node:test";

import { NOTHING_SENT, Past } from "../dist/past.js";

test("long tokens are joined before a proxy would refuse them", async () => {
  for (let count = 1; count < 40; count++) {
    const past = new Past("");
    for (let answer = 0; answer < count; answer++) await past.answered(NOTHING_SENT, `${answer}`.padStart(400, "0"), false);
    const { token } = await past.toSend(async () => "joined");
    assert.ok(token.length < 7000, `${count} answers leave ${token.length} characters`);
  }
});

test("a join that runs out of time keeps the pieces that it has had", async () => {
  const past = new Past(Array.from({ length: 1000 }, (_, number) => `t${number}`).join());
  const counts = [];
  const join = async ({ token }) => (counts.push(token.split(",").length) === 3 ? Promise.reject(new Error("too late")) : `j${counts.length}`);
  await assert.rejects(past.toSend(join));
  assert.equal((await past.toSend(join)).token, past.token);
  assert.deepEqual(counts, [256, 256, 256, 256, 235]);
});
