// What an outbox stores: the last list that it was shown, and every edit that was queued since.
//
// A new list is taken only while all those edits are answered, and it then replaces them. So no edit is ever both in the
// list and applied on top of it. Each change is one atomic step of the store, so several tabs may share a queue.

import { randomHex, type Clock } from "./clock.js";
import { NO_CLUSTER, type KnownCluster } from "./discovery.js";
import { Failed, type Code } from "./errors.js";
import { isAbout, itemsOf, limitedToSeen, partsOf, type Change, type Part, type Sealed } from "./sealed.js";
import { inOrder, toList, type JsonList, type List } from "./shapes.js";

/** As many as `after` may name. */
const MAX_ENTRIES = 1000;
const MAX_FAILURES = 1000;

export interface Entry {
  number: number;
  edit: Change;
  /** Of the list that was shown when it was queued. */
  token: string;
  /** Its item's earlier edits that are neither in that list nor among the entries. */
  after: string[];
  cluster: KnownCluster;
  /** Drawn just before it is first sent. */
  id: string;
  isAnswered: boolean;
}

/** No node will take it any more. If an earlier copy went unanswered, that may have counted: the list tells. */
export interface FailedEdit {
  number: number;
  edit: Change;
  code: Code;
  message: string;
}

export class Queue {
  writer = randomHex(16);
  shown: JsonList = { items: {}, claims: {}, round: 0, position: 0 };
  /** Of `shown`. */
  token = "";
  /** Covers `shown` and the answered entries. */
  session = "";
  /** The number of the latest entry ever. */
  queued = 0;
  /** A writer's ids must rise even if the clock is set back, or a node could take a new one for expired. */
  lastId = "";
  /** Of `shown`, or else of the first edit that was sent. New entries are meant for it. */
  cluster = NO_CLUSTER;
  entries: Entry[] = [];
  failed: FailedEdit[] = [];

  static parse(text: string | undefined): Queue {
    const queue: Queue = Object.assign(new Queue(), JSON.parse(text ?? "{}"));
    for (const entry of queue.entries) entry.cluster ??= NO_CLUSTER;
    return queue;
  }

  get pending(): Entry[] {
    return this.entries.filter((entry) => !entry.isAnswered);
  }

  /** `seen` is the state that the caller was last shown. It alone says what the edit takes away. */
  push(edit: Change, seen: Queue): void {
    if (this.entries.length >= MAX_ENTRIES) throw new Failed("too_large", `the outbox holds ${MAX_ENTRIES} edits; wait until it has sent them`);
    const present = new Set(this.entries.map(({ number }) => number));
    const gone = about(edit, seen.entries).filter(({ number, isAnswered }) => isAnswered && !present.has(number));
    const { token, cluster } = seen;
    this.entries.push({ number: ++this.queued, edit, token, after: gone.map(({ id }) => id), cluster, id: "", isAnswered: false });
  }

  nameFirst(clock: Clock, current: KnownCluster): void {
    const [first] = this.pending;
    if (!this.cluster.id) this.cluster = current;
    if (first && !first.cluster.id) first.cluster = this.cluster;
    if (first) this.lastId = first.id ||= clock.newIdAfter(this.lastId);
  }

  before(entry: Entry): Entry[] {
    return about(entry.edit, this.entries).filter(({ number, cluster }) => number < entry.number && cluster.id === entry.cluster.id);
  }

  sealed(list: string, entry: Entry): Sealed {
    const after = [...entry.after, ...this.before(entry).map(({ id }) => id)].slice(-MAX_ENTRIES);
    return limitedToSeen({ list, ...entry.edit, id: entry.id, token: entry.token, after, writer: this.writer, cluster: entry.cluster.id });
  }

  noteAnswer(number: number, session: string): void {
    for (const entry of this.#open(number)) [entry.isAnswered, this.session] = [true, session];
  }

  noteFailure(number: number, code: Code, message: string): void {
    for (const entry of this.#open(number)) {
      this.entries = this.entries.filter((other) => other !== entry);
      this.failed = [...this.failed, { number, edit: entry.edit, code, message }].slice(-MAX_FAILURES);
    }
  }

  /** Frees an entry of what this cluster does not have. */
  startAfresh(number: number, cluster: KnownCluster): void {
    for (const entry of this.#open(number)) {
      entry.token = "";
      if (entry.cluster.id !== cluster.id) [entry.cluster, entry.after] = [cluster, []];
    }
  }

  dismiss(number: number): void {
    this.failed = this.failed.filter((failure) => failure.number !== number);
  }

  /** Takes a list that covers the first `queued` entries, unless there have been more. */
  show({ list, token }: { list: JsonList; token: string }, queued: number, cluster: KnownCluster): void {
    if (this.queued === queued) [this.shown, this.token, this.session, this.entries, this.cluster] = [list, token, token, [], cluster];
  }

  /** The list as it will be, if nobody else edits it. */
  expected(): List {
    const list = toList(this.shown);
    for (const part of this.entries.flatMap(({ edit }) => partsOf(edit))) apply(list, part);
    const items = inOrder([...list.items].filter(([, quantity]) => quantity > 0));
    const texts = [...list.itemFields].filter(([, fields]) => fields.size > 0);
    return { ...list, items, fields: inOrder(list.fields), itemFields: inOrder(texts.map(([item, fields]) => [item, inOrder(fields)])) };
  }

  #open(number: number): Entry[] {
    return this.pending.filter((entry) => entry.number === number);
  }
}

const FIELDS: Record<string, Record<string, string>> = {
  add: { quantity: "number" },
  change: { by: "number" },
  set: { quantity: "number" },
  remove: {},
  put: { field: "string", text: "string" },
  unset: { field: "string" },
};

/** An edit of the wrong shape could not be shown. What its values may be is for a node to judge. */
export function check(edit: Change): void {
  if ((edit.op === "batch") !== Array.isArray(edit.edits)) throw new Failed("invalid", "only a batch has `edits`, and it must");
  for (const part of partsOf(edit)) {
    const shape: Record<string, string> = { op: "string", item: "string", ...FIELDS[part.op] };
    const given: Record<string, unknown> = { ...part, item: part.item ?? (shape.field && "") };
    const fits = Object.keys({ ...given, ...shape }).every((name) => typeof given[name] === (shape[name] ?? "undefined"));
    if (!fits || part.op === "batch") throw new Failed("invalid", `that ${part.op} lacks a field, has one too many, or has one of the wrong type`);
  }
}

function about(edit: Change, entries: Entry[]): Entry[] {
  const items = itemsOf(edit);
  return entries.filter((entry) => isAbout(entry.edit, items));
}

function apply(list: List, { op, item, quantity, by, field, text }: Part): void {
  if (item !== undefined && !list.itemFields.has(item)) list.itemFields.set(item, new Map());
  const fields = item === undefined ? list.fields : list.itemFields.get(item)!;
  if (op === "add" || op === "change") list.items.set(item!, Math.max(0, (list.items.get(item!) ?? 0) + (by ?? quantity!)));
  if (op === "set" || op === "remove") list.items.set(item!, quantity ?? 0);
  if (op === "remove") fields.clear();
  if (op === "put") fields.set(field!, text!);
  if (op === "unset") fields.delete(field!);
}
