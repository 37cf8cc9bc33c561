import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:net";
import { test } from "node:test";

import { Client } from "../dist/index.js";
import { trusting } from "../dist/tls.js";

test("a call that runs out of time in a handshake is refused, since nothing was sent", async () => {
  const silent = createServer((socket) => socket.resume().on("error", () => {})).listen(0, "127.0.0.1");
  await once(silent, "listening");
  // No certificate is ever shown, so any file will do for the authority.
  const options = { fetch: trusting(new URL(import.meta.url)), deadlineMs: 300 };
  const client = new Client(`https://127.0.0.1:${silent.address().port}`, options);
  try {
    await assert.rejects(client.session("picnic").add("milk", 1), { name: "Refused", code: "no_replica" });
  } finally {
    silent.close();
  }
});
