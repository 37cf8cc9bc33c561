// Adds a second from one Node.js process with many callers. Every caller has its own list, whose sum is checked.
//
//     node clients/throughput/adds.mjs HOST:PORT [CALLERS] [SECONDS]

import assert from "node:assert/strict";

import { Client } from "../typescript/dist/index.js";

const [address, callers = 500, seconds = 10] = process.argv.slice(2);
const [client, began, cpuBefore] = [new Client(`http://${address}`), performance.now(), process.cpuUsage()];

async function shop() {
  const session = client.session(crypto.randomUUID());
  let count = 0;
  for (; performance.now() < began + seconds * 1000; count++) await session.add(`item number ${count % 12}`);
  assert.equal(sum((await session.read()).list.items.values()), count);
  return count;
}

const sum = (numbers) => [...numbers].reduce((total, number) => total + number, 0);
const adds = sum(await Promise.all(Array.from({ length: Number(callers) }, shop)));
const { user, system } = process.cpuUsage(cpuBefore);
console.log(`${Math.round((adds * 1000) / (performance.now() - began))} adds/s, ${Math.round((user + system) / adds)} µs of CPU each`);
