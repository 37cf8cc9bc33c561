// What the edits of a list and the answers about it hold.

export type Verdict = "won" | "lost" | "absent" | "released" | "not_held" | "erased" | "changed" | "kept";

/** Without an item, a field is the list's own. */
export type Edit =
  | { op: "add"; item: string; quantity?: number }
  | { op: "change"; item: string; by: number }
  | { op: "set"; item: string; quantity: number }
  | { op: "remove"; item: string }
  | { op: "put"; item?: string | null; field: string; text: string }
  | { op: "unset"; item?: string | null; field: string };

/** Maps rather than objects, since an item may be named `constructor`. All are in the order of the names. */
export interface Contents {
  items: Map<string, number>;
  /** The shopper who holds each claimed item. The name is empty if an accepted loss has left it unknown. */
  claims: Map<string, string>;
  fields: Map<string, string>;
  /** The fields of each item that has any, whatever its quantity. */
  itemFields: Map<string, Map<string, string>>;
}

export interface List extends Contents {
  /** When each claim that expires is due to end, in Unix milliseconds. Compare it with `Client.now`. */
  claimEnds: Map<string, number>;
  round: number;
  /** How many ordered operations the list has taken. */
  position: number;
}

export interface Outcome {
  verdict: Verdict;
  position: number;
  round: number;
  /** Unique, and sortable as text. */
  stamp: string;
  /** Of a claim that was won or lost. */
  holder?: string;
  /** Of a claim that was won. */
  quantity?: number;
  /** Of a checkout that was won. */
  receipt?: Contents;
  /** Of a claim of several items that was won. */
  quantities?: Map<string, number>;
  /** Of one that was not: the first item in the way. */
  item?: string;
}

export interface Checkout {
  shopper: string;
  /** It has the receipt. */
  outcome: Outcome;
}

export interface Decided {
  id: string;
  outcome: Outcome;
  /** The regions whose latest edits the operation may have missed. */
  unheard: string[];
  /** The agreed list right after the step, unless the call was `brief`. */
  list?: List;
}

export interface Shown {
  list: List;
  /** Of an ordered read: the regions whose latest edits it may have missed. */
  unheard: string[];
  /** The replica has restarted and reaches no peer, so its disk might be an old one. */
  unverified: boolean;
}

type Texts = Record<string, string>;
export type JsonContents = { items: Record<string, number>; claims: Texts; fields?: Texts; item_fields?: Record<string, Texts> };
export type JsonList = JsonContents & { claim_ends?: Record<string, number>; round: number; position: number };
export type JsonOutcome = Omit<Outcome, "receipt" | "quantities"> & { receipt?: JsonContents; quantities?: Record<string, number> };
export type JsonDecided = { id: string; outcome: JsonOutcome; unheard: string[]; list?: JsonList };
export type JsonShown = { list: JsonList; unheard?: string[]; unverified?: boolean };

export function toShown({ list, unheard = [], unverified = false }: JsonShown): Shown {
  return { list: toList(list), unheard, unverified };
}

export function toList(list: JsonList): List {
  return { ...toContents(list), claimEnds: inOrder(Object.entries(list.claim_ends ?? {})), round: list.round, position: list.position };
}

/** Its claims stay as they are. */
export function withContents(list: JsonList, { items, fields, itemFields }: Contents): JsonList {
  const texts = Object.fromEntries(Array.from(itemFields, ([item, texts]) => [item, Object.fromEntries(texts)]));
  return { ...list, items: Object.fromEntries(items), fields: Object.fromEntries(fields), item_fields: texts };
}

export function toOutcome({ receipt, quantities, ...outcome }: JsonOutcome): Outcome {
  return { ...outcome, ...(receipt && { receipt: toContents(receipt) }), ...(quantities && { quantities: inOrder(Object.entries(quantities)) }) };
}

/** `JSON.parse` moves names that look like numbers to the front, so the order has to be restored. */
export function toContents({ items, claims, fields = {}, item_fields = {} }: JsonContents): Contents {
  const sorted = <V>(object: Record<string, V>) => inOrder(Object.entries(object));
  const itemFields = new Map(Array.from(sorted(item_fields), ([item, texts]) => [item, sorted(texts)]));
  return { items: sorted(items), claims: sorted(claims), fields: sorted(fields), itemFields };
}

export function inOrder<V>(entries: Iterable<[string, V]>): Map<string, V> {
  return new Map([...entries].sort(([a], [b]) => byCodePoints(a, b)));
}

/** The order of UTF-8, which is not that of `<`. */
function byCodePoints(a: string, b: string): number {
  let at = 0;
  while (at < a.length && a[at] === b[at]) at += 1;
  return (a.codePointAt(at) ?? -1) - (b.codePointAt(at) ?? -1);
}
