// Which cluster a client keeps to, with three addresses.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Client } from "../dist/index.js";

/** `clusters` says which cluster runs at each host. `taken` lists those that have taken an edit. */
function setUp(clusters, afterTaking = () => {}) {
  const taken = [];
  const fetch = async (url, { headers, body }) => {
    const own = clusters[new URL(url).hostname];
    const answer = (json) => Response.json(json, { headers: { "trellis-request": headers["trellis-request"], "trellis-cluster": own } });
    if ((headers["trellis-cluster"] ?? own) !== own) return answer({ error: { code: "no_replica", message: "another cluster" } });
    if (url.endsWith("/livez")) return answer("ok");
    taken.push(own);
    return answer(afterTaking() ?? { token: "token", id: JSON.parse(body).id });
  };
  const client = new Client(["http://west", "http://north", "http://east"], { fetch });
  return { taken, add: () => client.session("home").add("milk") };
}

test("a client passes a rehearsal by, and follows a restore past a forgotten node", async () => {
  const clusters = { west: "ours", north: "ours", east: "ours" };
  const { taken, add } = setUp(clusters);
  for (const change of [{}, { west: "rehearsal" }, { west: "restored", north: "restored" }]) {
    Object.assign(clusters, change);
    await add();
  }
  assert.deepEqual(taken, ["ours", "ours", "restored"]);
});

test("a call in doubt does not follow a restore", async () => {
  const clusters = { west: "old", north: "old", east: "old" };
  const { taken, add } = setUp(clusters, () => {
    if (taken.length !== 2) return undefined;
    Object.assign(clusters, { west: "restored", north: "restored", east: "restored" });
    return { error: { code: "unknown", message: "no answer" } };
  });
  await add();
  await assert.rejects(add(), { name: "Unknown", last: "session_lost" });
  await add();
  assert.deepEqual(taken, ["old", "old", "restored"]);
});
