// An outbox with nothing to send must still tell that its list is no longer live, and when it is again.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "../dist/index.js";

test("an idle outbox reports an outage, and its end though the list is the same", { timeout: 60_000 }, async (t) => {
  const event = { token: "token", list: { items: { milk: 1 }, claims: {}, round: 0, position: 0 } };
  let [isDown, stream, stored] = [false];
  const fetch = async (_, { signal }) => {
    if (isDown) throw Object.assign(new Error(), { code: "ECONNREFUSED" });
    const body = new ReadableStream({ start: (controller) => void (stream = controller) });
    stream.enqueue(new TextEncoder().encode(`data: ${JSON.stringify(event)}\n\n`));
    signal.onabort = stream.error.bind(stream);
    return new Response(body);
  };
  const store = { update: async (_, change) => void (stored = change(stored)) };
  const outbox = await new Client("http://near", { fetch, deadlineMs: 200 }).session("smiths").outbox(store);
  t.after(() => outbox.close());
  const until = async (holds) => {
    for await (const view of outbox.watch()) if (holds(view)) return view;
  };

  await until(({ list }) => list.items.has("milk"));
  isDown = true;
  stream.close();
  assert.match((await until(({ problem }) => problem)).problem, /^no_replica/);
  isDown = false;
  assert.equal((await until(({ problem }) => !problem)).list.items.get("milk"), 1);
});
