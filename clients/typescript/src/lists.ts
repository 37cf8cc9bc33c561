// Shopping lists: their operations, and the answers to them.

import { Subject, type Edited, type EditOptions, type OrderOptions, type PrepareOptions, type RemovalOptions } from "./subject.js";

export type Verdict = "won" | "lost" | "absent" | "released" | "not_held";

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
  /** The shopper who holds each claimed item. */
  claims: Map<string, string>;
  fields: Map<string, string>;
  /** The fields of each item that has any, whatever its quantity. */
  itemFields: Map<string, Map<string, string>>;
}

export interface List extends Contents {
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

// `brief` saves sending the list (gain not measured). Off, so that the answer shows the agreed list; use it on long
// lists. No journal entry covers it.
type ListOrderOptions = OrderOptions & { brief?: boolean };
type Texts = Record<string, string>;
type JsonContents = { items: Record<string, number>; claims: Texts; fields?: Texts; item_fields?: Record<string, Texts> };
type JsonList = JsonContents & { round: number; position: number };
type JsonOutcome = Omit<Outcome, "receipt"> & { receipt?: JsonContents };
type JsonDecided = { id: string; outcome: JsonOutcome; unheard: string[]; list?: JsonList };
type JsonShown = { list: JsonList; unheard?: string[]; unverified?: boolean };

/**
 * One shopper's view of one list. It never goes back in time, whichever node answers.
 * Calls may run concurrently. Each sees all those of the session that were answered before it was made.
 */
export class Session extends Subject {
  add(item: string, quantity = 1, options: EditOptions = {}): Promise<Edited> {
    return this.edit({ op: "add", item, quantity }, options);
  }

  change(item: string, by: number, options: RemovalOptions = {}): Promise<Edited> {
    return this.edit({ op: "change", item, by }, options);
  }

  set(item: string, quantity: number, options: RemovalOptions = {}): Promise<Edited> {
    return this.edit({ op: "set", item, quantity }, options);
  }

  /** Takes the item's fields too. */
  remove(item: string, options: RemovalOptions = {}): Promise<Edited> {
    return this.edit({ op: "remove", item }, options);
  }

  /** Sets a text of up to 4 KiB. Without an item, the field is the list's own. */
  put(item: string | null, field: string, text: string, options: RemovalOptions = {}): Promise<Edited> {
    return this.edit({ op: "put", item, field, text }, options);
  }

  unset(item: string | null, field: string, options: RemovalOptions = {}): Promise<Edited> {
    return this.edit({ op: "unset", item, field }, options);
  }

  /** Up to 100 edits under one id, in order. All show, or none. */
  batch(edits: readonly Edit[], options: RemovalOptions = {}): Promise<Edited> {
    return this.edit({ op: "batch", edits }, options);
  }

  /**
   * Seals an edit, or a batch of them, with what the session has seen, and sends nothing.
   *
   * Any process may `send` the text any number of times, and it counts once. The session's later edits of the item come
   * after it, and send it if need be. So prepare only what you mean to send.
   */
  prepare(edit: Edit | readonly Edit[], options: PrepareOptions = {}): string {
    return this.seal("length" in edit ? { op: "batch", edits: edit } : edit, options);
  }

  /** Losing is an answer, not an error: look at the outcome's verdict. */
  claim(item: string, shopper: string, options: ListOrderOptions = {}): Promise<Decided> {
    return this.#order("claim", { item, shopper }, options);
  }

  release(item: string, shopper: string, options: ListOrderOptions = {}): Promise<Decided> {
    return this.#order("release", { item, shopper }, options);
  }

  /** Buys all that is on the list, if `round` is still the current one. */
  checkout(shopper: string, round: number, options: ListOrderOptions = {}): Promise<Decided> {
    return this.#order("checkout", { shopper, round }, options);
  }

  // `ordered` gains other sessions' latest edits (wait not measured apart). Off, since it needs a majority; use it
  // when a stale answer will not do. No journal entry covers it.
  /** An ordered read shows what a claim sent now would see, and needs a majority. */
  async read({ ordered = false } = {}): Promise<Shown> {
    return toShown(await this.show<JsonShown>(ordered));
  }

  /** How the ordered operation with this id ended. Throws `Unknown` if none is recorded so far. */
  async outcome(id: string): Promise<Outcome> {
    return toOutcome(await this.lookUp<JsonOutcome>(id));
  }

  /** The list now, and again whenever it changes, until `signal` aborts. Never older than an answer of the session. */
  async *watch({ signal }: { signal?: AbortSignal } = {}): AsyncGenerator<Shown, void> {
    const watch = this.follow<JsonShown & { token: string }>(signal);
    for await (const event of watch.candidates()) if (watch.accepts(event)) yield toShown(event);
  }

  async #order(verb: string, fields: object, { id, sync, brief }: ListOrderOptions): Promise<Decided> {
    const answer = await this.decide<JsonDecided>(verb, { ...fields, sync, brief }, id);
    const list = answer.list && toList(answer.list);
    return { id: answer.id, outcome: toOutcome(answer.outcome), unheard: answer.unheard, list };
  }
}

function toShown({ list, unheard = [], unverified = false }: JsonShown): Shown {
  return { list: toList(list), unheard, unverified };
}

function toList(list: JsonList): List {
  return { ...toContents(list), round: list.round, position: list.position };
}

function toOutcome({ receipt, ...outcome }: JsonOutcome): Outcome {
  return receipt ? { ...outcome, receipt: toContents(receipt) } : outcome;
}

/** `JSON.parse` moves names that look like numbers to the front, so the order has to be restored. */
function toContents({ items, claims, fields = {}, item_fields = {} }: JsonContents): Contents {
  const sorted = <V>(object: Record<string, V>) =>
    new Map(Object.entries(object).sort(([a], [b]) => byCodePoints(a, b)));
  const itemFields = new Map(Array.from(sorted(item_fields), ([item, texts]) => [item, sorted(texts)]));
  return { items: sorted(items), claims: sorted(claims), fields: sorted(fields), itemFields };
}

/** The order of UTF-8, which is not that of `<`. */
function byCodePoints(a: string, b: string): number {
  let at = 0;
  while (at < a.length && a[at] === b[at]) at += 1;
  return (a.codePointAt(at) ?? -1) - (b.codePointAt(at) ?? -1);
}
