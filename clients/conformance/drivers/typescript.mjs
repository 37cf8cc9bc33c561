// Puts the TypeScript client under the conformance suite. `../driver.py` describes the orders.

import { createInterface } from "node:readline";

import { Client, Refused, Unknown } from "../../typescript/dist/index.js";
import { trusting } from "../../typescript/dist/tls.js";

let subject, watch;

async function perform({ op, args, options, ...order }) {
  switch (op) {
    case "open": {
      const urls = order.nodes.map((node) => `${order.ca_file ? "https" : "http"}://${node.http}`);
      const fetch = order.ca_file && trusting(order.ca_file);
      const client = new Client(urls, { deadlineMs: order.deadline * 1000, credential: order.credential, fetch });
      subject = client[order.kind === "counter" ? "counter" : "session"](order.name, { token: order.token });
      return {};
    }
    case "token":
      return subject.token;
    case "next":
      watch ??= subject.watch();
      return (await watch.next()).value;
    case "together":
      return Promise.all(order.calls.map(perform));
    default:
      return Object.keys(options).length > 0 ? subject[op](...args, options) : subject[op](...args);
  }
}

function toReport(error) {
  if (error instanceof Refused) return { refused: error.code };
  if (error instanceof Unknown) return { unknown: error.id };
  throw error;
}

const plain = (_, value) => (value instanceof Map ? Object.fromEntries(value) : value);

for await (const line of createInterface({ input: process.stdin })) {
  const report = await perform(JSON.parse(line)).then((answer) => ({ answer: answer ?? null }), toReport);
  console.log(JSON.stringify(report, plain));
}
