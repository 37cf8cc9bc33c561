// Shopping lists: their operations, and the answers to them.

import { Subject, type Edited, type EditOptions, type OrderOptions } from "./subject.js";

export type Verdict = "won" | "lost" | "absent" | "released" | "not_held";

/** Maps rather than objects, since an item may be named `constructor`. Both are in the order of the names. */
export interface Contents {
  items: Map<string, number>;
  /** The shopper who holds each claimed item. */
  claims: Map<string, string>;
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
type JsonContents = { items: Record<string, number>; claims: Record<string, string> };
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
    return this.edit("add", "nothing", { item, quantity }, options);
  }

  change(item: string, by: number, options: EditOptions = {}): Promise<Edited> {
    return this.edit("change", by < 0 ? "part" : "nothing", { item, by }, options);
  }

  set(item: string, quantity: number, options: EditOptions = {}): Promise<Edited> {
    return this.edit("set", "all", { item, quantity }, options);
  }

  remove(item: string, options: EditOptions = {}): Promise<Edited> {
    return this.edit("remove", "all", { item }, options);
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
function toContents({ items, claims }: JsonContents): Contents {
  const sorted = <V>(object: Record<string, V>) =>
    new Map(Object.entries(object).sort(([a], [b]) => byCodePoints(a, b)));
  return { items: sorted(items), claims: sorted(claims) };
}

/** The order of UTF-8, which is not that of `<`. */
function byCodePoints(a: string, b: string): number {
  let at = 0;
  while (at < a.length && a[at] === b[at]) at += 1;
  return (a.codePointAt(at) ?? -1) - (b.codePointAt(at) ?? -1);
}
