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

test("a rescue that ends after `forget` leaves no empty token, which a node would call invalid", async () => {
  const past = new Past("old");
  const { sent } = await past.toSend(async () => "joined");
  past.lose();
  past.rescued(sent, "copy");
  past.undoRescue((await past.toSend(async () => "joined")).sent);
  await past.answered(NOTHING_SENT, "later", false);
  assert.ok(past.token.split(",").every(Boolean), past.token);
});
