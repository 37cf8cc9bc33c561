// What the copies of an edit carry. The node is scripted, and time passes only when a test says so.

import assert from "node:assert/strict";
import { test } from "node:test";

import { Clock, Moment } from "../dist/clock.js";
import { Failed, Unknown } from "../dist/errors.js";
import { Session } from "../dist/lists.js";
import { Cluster } from "../dist/retry.js";

let now = 1_800_000_000_000;
Date.now = performance.now = () => now;

const LIST = { items: {}, claims: {}, round: 0, position: 2 };
const OUTCOME = { verdict: "won", position: 1, round: 0, stamp: "" };
const idAged = (ms) => new Clock().newId(ms);

/** A session of a new client. Each of `failures` ends one attempt, after 4 s. An answer's token is its verb. */
function start(token = "") {
  const [clock, sent, failures] = [new Clock(), [], []];
  async function ask(path, body, expected) {
    sent.push(body);
    if (failures.length > 0) {
      now += 4000;
      throw new Failed(failures.shift(), "scripted");
    }
    clock.heard("node", now, new Moment());
    const shown = expected !== "id" && expected !== "token" && { list: LIST };
    const decided = expected === "outcome" && { outcome: OUTCOME, unheard: [] };
    return { id: body?.id, token: body ? path.split("/").at(-1) : "read", ...shown, ...decided };
  }
  const cluster = new Cluster([{ ask, reluctance: () => 0, isShunned: false }], clock, 15_000);
  return { ann: new Session(cluster, "list", "home", token), sent, failures };
}

async function unknown(call) {
  const error = await call.then(() => "an answer", (error) => error);
  assert.ok(error instanceof Unknown, `it ends in ${error}`);
  return error;
}

const limits = (sent) => sent.map((it) => (it.only_seen ? it.token : undefined));

test("a late decrease takes only the list that was shown", async () => {
  const { ann, sent, failures } = start();
  await ann.read();
  failures.push("unknown");
  await ann.change("milk", -1);
  assert.deepEqual(limits(sent.slice(-2)), [undefined, "read"]);
});

test("the error of an edit that was not sent has no token to widen its repeat", async () => {
  let { ann } = start();
  await ann.add("tea");
  assert.equal((await unknown(ann.change("milk", -1, { id: idAged(3000) }))).token, "");
  ({ ann } = start("stored"));
  await ann.claim("tea", "ann", { id: idAged(3000) });
  assert.equal((await unknown(ann.remove("milk", { id: idAged(3000) }))).token, "");
});

test("it keeps the stored token if no node has answered", async () => {
  const { ann, failures } = start("stored");
  failures.push(...Array(100).fill("no_replica"));
  assert.equal((await unknown(ann.remove("milk", { id: idAged(3000) }))).token, "stored");
});

test("no older remove is sent on what a settled edit has brought", async () => {
  const [add, remove] = [idAged(3000), idAged(3000)];
  const { ann, sent } = start(`stored,edit.${add}.first.1`);
  await ann.add("tea", 1, { id: add });
  assert.equal((await unknown(ann.remove("milk", { id: remove }))).last, "invalid");
  assert.equal(sent.at(-1).id, add);
  await ann.remove("milk", { id: idAged(0) });
});

test("a decrease that is handed over is late whatever a fast device has said", async () => {
  const id = idAged(-4000);
  const { ann, sent } = start(`stored,edit.${id}.first.1-${now + 4000}.shown`);
  await ann.change("milk", -1, { id });
  assert.deepEqual(limits(sent.slice(-1)), ["shown"]);
});
