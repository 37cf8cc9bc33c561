// Who is shopping, and the connection to Trellis.

import { Client, IndexedDbStore, type List } from "trellis-client";
import { LISTS } from "./model";

/** From serve.ts: the address of a node in each region. */
declare const REGIONS: Record<string, string>;

export const regions = Object.keys(REGIONS);

// A real app would get these from its sign-in, with a credential whose `sub` is the shopper.
const query = new URLSearchParams(location.search);
export const settings = {
  shopper: query.get("shopper")?.trim() || "Ann",
  region: regions.find((region) => region === query.get("region")) ?? "west",
  seconds: query.get("seconds")?.match(/^[1-9]\d{0,4}$/)?.[0] ?? "900",
  list: LISTS.find((list) => list === query.get("list")) ?? LISTS[0],
};

export const DEADLINE_MS = 8000;
// Only one region's node, so that a cut shows. Given all five, the client would take a claim to the majority by itself.
export const client = new Client(REGIONS[settings.region] ?? [], { deadlineMs: DEADLINE_MS });
const store = new IndexedDbStore(`basketline/${settings.shopper}`);

/** Claims, releases, checkouts and receipts go through the session, and need a connection. */
export const session = client.session(settings.list);
/** Edits go through the outbox, which stores them first. */
export const outbox = await session.outbox(store);

/** An open outbox sends what an earlier visit left, and keeps this device's copy current. Their watches share a connection. */
export async function* otherList(name: string, signal: AbortSignal): AsyncGenerator<List> {
  const other = await client.session(name).outbox(store);
  for await (const { list } of other.watch({ signal })) yield list;
  other.close();
}
