// Who is shopping, and the connection to Trellis.

import { Client, IndexedDbStore, type List, type Session } from "trellis-client";
import { LISTS } from "./model";

/** From serve.ts: the address of a node in each region. */
declare const REGIONS: Record<string, string>;

export const regions = Object.keys(REGIONS);

// A real app would get these from its sign-in, with a credential whose `sub` is the shopper.
const query = new URLSearchParams(location.search);
export const settings = {
  shopper: query.get("shopper")?.trim() || "Ann",
  region: regions.find((region) => region === query.get("region")) ?? "west",
  seconds: query.get("seconds") ?? "900",
  list: LISTS.find((list) => list === query.get("list")) ?? LISTS[0],
};

// Only one region's node, so that a cut shows. Given all five, the client would take a claim to the majority by itself.
export const client = new Client(REGIONS[settings.region] ?? [], { deadlineMs: 8000 });
const store = new IndexedDbStore(`basketline/${settings.shopper}`);

/** Claims, releases, checkouts and receipts go through the session, and need a connection. */
export const session = client.session(settings.list);
/** Edits go through the outbox, which stores them first. */
export const outbox = await session.outbox(store);

/** The household's other lists: as this device last saw them, and then live, on one connection. */
export async function* otherLists(signal: AbortSignal): AsyncGenerator<Map<string, List>> {
  const sessions = LISTS.filter((name) => name !== settings.list).map((name) => client.session(name));
  const lists = new Map<string, List>();
  for (const other of sessions) {
    const left = await other.outbox(store);
    lists.set(other.name, left.view().list);
    // Edits may be waiting there from an earlier visit.
    void left.flush({ signal }).then(() => left.close());
  }
  yield new Map(lists);
  for await (const { name, shown } of client.watch(sessions, { signal })) {
    if (!shown) continue;
    const isNewRound = shown.list.round !== lists.get(name)?.round;
    if (isNewRound) void catchUp(client.session(name), shown.list.round, signal);
    yield new Map(lists.set(name, shown.list));
  }
}

/** Brings this device's copy of a list up to a round. Else it would keep, and show offline, what has been erased. */
async function catchUp(other: Session, round: number, signal: AbortSignal): Promise<void> {
  const stored = await other.outbox(store);
  for await (const { list } of stored.watch({ signal })) if (list.round >= round) break;
  stored.close();
}
