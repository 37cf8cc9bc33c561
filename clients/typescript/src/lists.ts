// The operations on a shopping list.

import { checkOptions } from "./options.js";
import { Outbox } from "./outbox.js";
import { oneOrBatch } from "./sealed.js";
import { toList, toOutcome, toShown } from "./shapes.js";
import type { Checkout, Decided, Edit, JsonDecided, JsonOutcome, JsonShown, Outcome, Shown } from "./shapes.js";
import { IndexedDbStore, type Store } from "./stores.js";
import { Subject, type Edited, type EditOptions, type OrderOptions, type PrepareOptions, type RemovalOptions } from "./subject.js";

// `brief` saves sending the list (gain not measured). Off, so that the answer shows the agreed list; use it on long
// lists. No journal entry covers it.
type ListOrderOptions = OrderOptions & { brief?: boolean };
/** With `forSeconds`, up to a week, the claim ends by itself. */
type ClaimOptions = ListOrderOptions & { forSeconds?: number };
/** With `expect`, it wins only if the list's items are just those. Otherwise it is `changed`, and nothing is bought. */
type CheckoutOptions = ListOrderOptions & { expect?: ReadonlyMap<string, number> };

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
    return this.seal(oneOrBatch(edit), options);
  }

  /** Losing is an answer, not an error: look at the outcome's verdict. */
  claim(item: string, shopper: string, options: ClaimOptions = {}): Promise<Decided> {
    return this.#order("claim", { item, shopper, ...lasting(options) }, options);
  }

  /** Wins all of up to 100 items, or none. The outcome has their `quantities`, or else the first `item` in the way. */
  claimAll(items: readonly string[], shopper: string, options: ClaimOptions = {}): Promise<Decided> {
    return this.#order("claim", { items: Array.isArray(items) ? [...items] : items, shopper, ...lasting(options) }, options);
  }

  /** Confirms a claim that the shopper holds, so that it no longer ends by itself. With `forSeconds` it gets a new end. */
  keep(item: string, shopper: string, options: ClaimOptions = {}): Promise<Decided> {
    return this.#order("keep", { item, shopper, ...lasting(options) }, options);
  }

  /** The same for up to 100 items. If one is not held, the outcome has that `item`, and nothing changes. */
  keepAll(items: readonly string[], shopper: string, options: ClaimOptions = {}): Promise<Decided> {
    return this.#order("keep", { items: Array.isArray(items) ? [...items] : items, shopper, ...lasting(options) }, options);
  }

  release(item: string, shopper: string, options: ListOrderOptions = {}): Promise<Decided> {
    return this.#order("release", { item, shopper }, options);
  }

  /** Buys all that is on the list, if `round` is still the current one. */
  checkout(shopper: string, round: number, options: CheckoutOptions = {}): Promise<Decided> {
    const expect = options.expect instanceof Map ? Object.fromEntries(options.expect) : options.expect;
    return this.#order("checkout", { shopper, round, expect }, options);
  }

  /**
   * Takes away all the items, fields, claims and receipts that it sees, and opens the next round.
   * Two hours later their text is on no connected node's disk. An edit that it has not seen stays, so look at `unheard`.
   */
  erase(options: OrderOptions = {}): Promise<Decided> {
    return this.#order("erase", {}, options);
  }

  // `ordered` gains other sessions' latest edits (wait not measured apart). Off, since it needs a majority; use it
  // when a stale answer will not do. No journal entry covers it.
  /** An ordered read shows what a claim sent now would see, and needs a majority. */
  async read(options: { ordered?: boolean } = {}): Promise<Shown> {
    return toShown(await this.show<JsonShown>(!!checkOptions(options).ordered));
  }

  /** How the ordered operation with this id ended. Throws `Unknown` if none is recorded so far. */
  async outcome(id: string): Promise<Outcome> {
    return toOutcome(await this.lookUp<JsonOutcome>(id));
  }

  /** The checkout that ended this round. Refused with `not_found` until then, and with `id_expired` after a day. */
  async receipt(round: number): Promise<Checkout> {
    const { shopper, outcome } = await this.get<{ shopper: string; outcome: JsonOutcome }>("receipts", round, "outcome");
    return { shopper, outcome: toOutcome(outcome) };
  }

  /**
   * The list now, and again whenever it changes, until `signal` aborts. Never older than an answer of the session.
   * Once it has shown a list, it outlasts any outage.
   */
  async *watch({ signal }: { signal?: AbortSignal } = {}): AsyncGenerator<Shown, void> {
    const watch = this.follow<JsonShown & { token: string }>(signal);
    for await (const event of watch.candidates()) if (watch.shows(event)) yield toShown(event);
  }

  /** Opens this list's queue of edits in `store`, and sends them through this session. It needs no connection. */
  outbox(store: Store = new IndexedDbStore()): Promise<Outbox> {
    return Outbox.open(this.name, this.carrier(), store);
  }

  async #order(verb: string, fields: object, options: ListOrderOptions): Promise<Decided> {
    const { id, sync, brief } = checkOptions(options);
    const answer = await this.decide<JsonDecided>(verb, { ...fields, sync, brief }, id);
    const list = answer.list && toList(answer.list);
    return { id: answer.id, outcome: toOutcome(answer.outcome), unheard: answer.unheard, list };
  }
}

const lasting = ({ forSeconds }: ClaimOptions) => (forSeconds === undefined ? {} : { for_s: forSeconds });
