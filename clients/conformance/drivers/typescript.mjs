// Puts the TypeScript client under the conformance suite. `../driver.py` describes the orders.

import { linkSync, readFileSync, readdirSync, unlinkSync, writeFileSync } from "node:fs";
import { createInterface } from "node:readline";

import { Client, Refused, Unknown } from "../../typescript/dist/index.js";
import { trusting } from "../../typescript/dist/tls.js";

const sessions = new Map();
let lastClient;

async function perform(number, { op, args, options, ...order }) {
  const session = sessions.get(number);
  switch (op) {
    case "open": {
      if (order.nodes) {
        const urls = order.nodes.map((node) => `${order.ca_file ? "https" : "http"}://${node.http}`);
        const fetch = order.ca_file && trusting(order.ca_file);
        const credential = order.credential_file ? () => readFileSync(order.credential_file, "utf8") : order.credential;
        lastClient = new Client(urls, { deadlineMs: order.deadline * 1000, patienceMs: order.patience && order.patience * 1000, credential, fetch });
      }
      const subject = lastClient[order.kind === "counter" ? "counter" : "session"](order.name, { token: order.token, copies: order.copies });
      sessions.set(number, { client: lastClient, subject });
      return {};
    }
    case "token":
      return session.subject.token;
    case "new_id":
      return session.client.newId();
    case "names": {
      const names = [];
      for await (const name of session.client.names(...args)) names.push(name);
      return names;
    }
    case "receipts":
      return session.client.receipts({ ...options, wait_s: undefined, waitSeconds: options.wait_s });
    case "next_of": {
      session.watches ??= session.client.watch(args.map((each) => sessions.get(each).subject));
      const { name, shown, error } = (await session.watches.next()).value;
      return { name, shown, error: error?.code };
    }
    case "next": {
      // A generator that has thrown is over.
      const watch = session.watch ?? session.subject.watch();
      session.watch = undefined;
      const { value } = await watch.next();
      session.watch = watch;
      return value;
    }
    case "outbox":
      session.outbox = await session.subject.outbox(storeIn(args[0]));
      return {};
    case "view":
      return { ...session.outbox.view(), pending: [...session.outbox.view().pending] };
    case "queue":
    case "flush":
    case "dismiss":
      return session.outbox[op](...args);
    case "together":
      return Promise.all(order.calls.map((call) => perform(number, call)));
    default: {
      // JSON cannot carry these.
      const values = args.map((arg) => arg?.number === undefined ? arg : Number(arg.number));
      if (options.expect) options.expect = new Map(Object.entries(options.expect));
      if (Object.keys(options).length > 0) values.push({ ...options, only_seen: undefined, for_s: undefined, onlySeen: options.only_seen, forSeconds: options.for_s });
      return session.subject[op.replace(/_(.)/g, (_, letter) => letter.toUpperCase())](...values);
    }
  }
}

/** Each version is a file. Of the processes that write the same one, only the first can link it. */
function storeIn(folder) {
  const update = async (key, change) => {
    const [version, draft] = [Math.max(0, ...readdirSync(folder).map(Number).filter(Boolean)), `${folder}/draft-${process.pid}`];
    writeFileSync(draft, change(version ? readFileSync(`${folder}/${version}`, "utf8") : undefined));
    try {
      return linkSync(draft, `${folder}/${version + 1}`);
    } catch (error) {
      if (error.code !== "EEXIST") throw error;
    } finally {
      unlinkSync(draft);
    }
    return update(key, change);
  };
  return { update };
}

function toResult(error) {
  if (error instanceof Refused) return { refused: error.code };
  if (error instanceof Unknown) return { unknown: error.id, last: error.last, token: error.token };
  throw error;
}

function plain(_, value) {
  if (!value?.itemFields) return value instanceof Map ? Object.fromEntries(value) : value;
  // The HTTP API leaves out the fields and the claims' ends of a list that has none.
  const { fields, itemFields, claimEnds, ...rest } = value;
  return { ...rest, ...(fields.size && { fields }), ...(itemFields.size && { item_fields: itemFields }), ...(claimEnds?.size && { claim_ends: claimEnds }) };
}

async function obey(order) {
  const began = Date.now();
  const result = await perform(order.session, order).then((answer) => ({ answer: answer ?? null }), toResult);
  const ended = Date.now();
  const sent = order.op === "next" && result.answer ? ended : began;
  console.log(JSON.stringify({ tag: order.tag, sent_us: sent * 1000, answered_us: (ended + 1) * 1000, ...result }, plain));
}

for await (const line of createInterface({ input: process.stdin })) void obey(JSON.parse(line));
