// The receipts of all lists.

import { Refused } from "./errors.js";
import { Call, type Cluster } from "./retry.js";
import { toOutcome, type Checkout, type JsonOutcome } from "./shapes.js";
import type { Answer } from "./wire.js";

export interface FeedOptions {
  /** That of the last page. Without one, the feed begins at the oldest receipt that is kept. */
  cursor?: string;
  /** Such as "2/8". It shares the lists out among several readers. */
  part?: string;
  /** How long to wait for a receipt: at most 50. */
  waitSeconds?: number;
}

export interface FedReceipt {
  list: string;
  round: number;
  /** Left out if the list has been erased since. Its `stamp`, with the list's name, tells a repeat. */
  checkout?: Checkout;
}

export interface Feed {
  receipts: FedReceipt[];
  /** Store it once the receipts have been dealt with. Any process can go on from it. */
  cursor: string;
  /** Further receipts are waiting. */
  more: boolean;
}

type JsonFeed = Answer & Omit<Feed, "receipts"> & { receipts: { list: string; shopper?: string; outcome: JsonOutcome }[] };

export async function feedPage(cluster: Cluster, { cursor, part = "", waitSeconds = 0 }: FeedOptions): Promise<Feed> {
  if (!Number.isInteger(waitSeconds) || waitSeconds < 0) throw new Refused("invalid", "give `waitSeconds` as a whole number");
  const waitMs = 1000 * waitSeconds;
  const call = Object.assign(new Call(part, "read", performance.now() + cluster.deadlineMs + waitMs), { waitsUntil: performance.now() + waitMs });
  const asking = cluster.send<JsonFeed>(call, "/v1/receipts", { cursor, part }, "receipts");
  const page = await asking.catch((failure: unknown) => Promise.reject(call.error(failure)));
  const receipts = page.receipts.map(({ list, shopper, outcome }) => ({
    list,
    round: outcome.round,
    ...(shopper !== undefined && { checkout: { shopper, outcome: toOutcome(outcome) } }),
  }));
  return { receipts, cursor: page.cursor, more: page.more };
}
