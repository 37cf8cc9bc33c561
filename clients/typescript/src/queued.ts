// What an outbox stores: the last list that it was shown, and every edit that was queued since.
//
// A new list is taken only while all those edits are answered, and it then replaces them. So no edit is ever both in the
// list and applied on top of it. Each change is one atomic step of the store, so several tabs may share a queue.

import { randomHex, unixMsOf, type Clock } from "./clock.js";
import { NO_CLUSTER, canReplace, type KnownCluster } from "./discovery.js";
import { decreases, takesFrom } from "./effects.js";
import { Failed, type Code } from "./errors.js";
import { editOf, joined } from "./parts.js";
import { MAX_AFTER, isAbout, itemsOf, limitedToSeen, partsOf, takes, type Change, type Part, type Sealed } from "./sealed.js";
import { inOrder, toList, withContents, type JsonList, type List } from "./shapes.js";

export const MAX_ENTRIES = MAX_AFTER;
const MAX_FAILURES = 1000;
const MAX_ANSWERS = 16;
/** So many answered entries are folded into the list at a time, while no node shows a newer one. */
const FOLDED_TOGETHER = 100;
/** No node takes a writer's edit after this long. */
const OWED_MS = 30 * 86_400_000;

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
  /** The numbers of its item's earlier entries that its view did not show. */
  unseen?: number[];
  /** What those add to the items that it replaces. */
  spared?: [item: string, quantity: number][];
  /** Tokens by which it has seen the edits that its session has made besides. */
  sight?: string;
  /** Others have changed what it takes since its view. A list does not say which edits make up a quantity, so only a node can tell its result. */
  isUnclear?: boolean;
  /** It takes nothing from its view's list or from its session's calls, so it means the same without its tokens. */
  sawNothing?: boolean;
}

/** As it bears on its own view. */
export const asQueued = (entry: Entry): Entry => ({ ...entry, spared: [], isUnclear: false });

/** No node will take it any more. If an earlier copy went unanswered, that may have counted: the list tells. */
export interface FailedEdit {
  number: number;
  edit: Change;
  code: Code;
  message: string;
}

/** A cluster that another seems to have replaced. That may be a rehearsal, and then this one returns. */
interface Former {
  cluster: KnownCluster;
  /** The edits that others have answered since. */
  owed: Entry[];
  /** How many more there was no room for. */
  unkept: number;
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
  /** The latest entries that `shown` has replaced. An older view may still show them. */
  done: [number: number, id: string][] = [];
  /** Those of them that an entry names, in case a node lacks them. Each has all that it names in its `after`. */
  recalled: Entry[] = [];
  /** Oldest first. */
  former: Former[] = [];
  /** How often `session` has come from one that may have made edits besides these. */
  mixed = 0;
  /** Of the answered entries, or at least the latest, for a tab whose edit another has sent. */
  answers: [id: string, token: string][] = [];
  /** The text of the list that the unclear entries were queued on, with those of its entries that `shown` has replaced. */
  left = "";
  /** The outbox that has stored `shown`, until another has read it. */
  reader = "";
  /** How many lists a second outbox has read. */
  shared = 0;

  static parse(text: string | undefined): Queue {
    const queue: Queue = Object.assign(new Queue(), JSON.parse(text ?? "{}"));
    for (const entry of queue.entries) entry.cluster ??= NO_CLUSTER;
    return queue;
  }

  get pending(): Entry[] {
    return this.entries.filter((entry) => !entry.isAnswered);
  }

  /** The entries that take less than the store shows. */
  get limited(): Entry[] {
    return this.entries.filter(({ edit, token, unseen, isUnclear }) => takes(edit) !== "nothing" && (token !== this.token || unseen?.length || isUnclear));
  }

  get unclear(): Entry[] {
    return this.entries.filter(({ isUnclear }) => isUnclear);
  }

  withoutUnclear(): Queue {
    return this.unclear.length > 0 ? this.with(this.entries.filter(({ isUnclear }) => !isUnclear)) : this;
  }

  withoutFailed(later: Queue): Queue {
    const standing = new Set([...later.entries.map(({ number }) => number), ...later.done.map(([number]) => number)]);
    return this.with(this.entries.filter(({ number, isAnswered }) => isAnswered || standing.has(number)));
  }

  /** The view of the caller who has queued the unclear entries, if one that opens the store may go on from that. */
  asLeft(): Queue | undefined {
    if (!this.left || this.unclear.length === 0) return undefined;
    const left = Queue.parse(this.left);
    return Object.assign(left, { entries: [...left.entries, ...this.entries.map(asQueued)], queued: this.queued, shared: this.shared, writer: this.writer });
  }

  /** The ids of all the edits that have been made under `session` since, if those are known. */
  answeredSince(earlier: Queue): string[] | undefined {
    if (this.writer !== earlier.writer || this.mixed !== earlier.mixed || this.queued - earlier.queued + earlier.entries.length > MAX_ENTRIES) return undefined;
    const ids = ({ done, entries }: Queue) => [...done.map(([, id]) => id), ...entries.filter(({ isAnswered }) => isAnswered).map(({ id }) => id)];
    const known = new Set(ids(earlier));
    return ids(this).filter((id) => !known.has(id));
  }

  /** A copy that has other entries. */
  with(entries: Entry[]): Queue {
    return Object.assign(new Queue(), this, { entries });
  }

  /**
   * `seen` is the state that the caller was last shown. That and `sight` alone say what the edit takes away.
   * `calls` are the session's answered edits of its items under `sight`. If it decreases some that the view lacks, only that session knows its result.
   */
  push(edit: Change, seen: Queue, sight: string, calls: readonly Change[], lacksCalls: boolean): void {
    if (this.entries.length >= MAX_ENTRIES) throw new Failed("too_large", `the outbox holds ${MAX_ENTRIES} edits; wait until it has sent them`);
    if (this.failed.length >= MAX_FAILURES) throw new Failed("too_large", `the outbox holds ${MAX_FAILURES} failed edits; dismiss them`);
    const entry: Entry = { number: this.queued + 1, edit, token: this.token, after: [], cluster: this.cluster, id: "", isAnswered: false };
    if (sight && takes(edit) !== "nothing") entry.sight = sight;
    entry.sawNothing = !takesAny(edit, seen.shown) && !calls.some((it) => takesFrom(edit, it));
    const isAsSeen = () => about(edit, this.limited).length === 0 && looksAlike(look(seen.expected(), edit), look(this.expected(), edit));
    if (takes(edit) !== "nothing" && !isAsSeen()) this.#bind(entry, seen);
    if (lacksCalls) entry.isUnclear = true;
    const isOfSession = lacksCalls || seen.entries.some((it) => it.spared?.length && decreases(it.edit).length > 0);
    this.left = (entry.isUnclear || this.unclear.length > 0) && !isOfSession ? this.#toLeave(seen.withoutUnclear()) : "";
    this.queued += 1;
    this.entries.push(entry);
  }

  /** One that was open before `shown` came will show that, and must not go back from it after a restart. */
  noteReader(outbox: string, last: Queue): void {
    if (last.writer === this.writer && last.token !== this.token) this.left = "";
    if (this.reader && this.reader !== outbox) [this.reader, this.shared] = ["", this.shared + 1];
  }

  /** For a store that has been emptied since it held `lost`. Sent anew, an edit that another tab has sent would count twice. */
  followOn(lost: Queue): void {
    this.queued = Math.max(this.queued, lost.queued);
    const [code, message] = ["session_lost", "the outbox's store was emptied before this edit was answered"] as const;
    const unreported = lost.pending.filter(({ number }) => this.failed.every((failure) => failure.number !== number));
    this.failed.push(...unreported.map(({ number, edit }) => ({ number, edit, code, message })));
    if (this.token || this.entries.length > 0 || lost.entries.length > lost.pending.length) return;
    [this.shown, this.token, this.session, this.cluster] = [lost.shown, lost.token, lost.token, lost.cluster];
  }

  nameFirst(clock: Clock, current: KnownCluster): void {
    const [first] = this.pending;
    if (!this.cluster.id) this.cluster = current;
    if (first && !first.cluster.id) first.cluster = this.cluster;
    if (first && !first.id) this.lastId = first.id = clock.newIdAfter(this.lastId);
  }

  /** The entries that it names. */
  before(entry: Entry): Entry[] {
    const earlier = about(entry.edit, this.entries).filter(({ number }) => number < entry.number && !entry.unseen?.includes(number));
    return earlier.filter(({ cluster }) => cluster.id === entry.cluster.id);
  }

  /** The entries that a node may want before this one, oldest first. */
  neededBy(entry: Entry): Entry[] {
    const [needed, items] = [[] as Entry[], itemsOf(entry.edit)];
    for (const other of [...this.recalled, ...this.entries].reverse()) {
      if (other.number >= entry.number || other.cluster.id !== entry.cluster.id || !isAbout(other.edit, items)) continue;
      needed.unshift(other);
      for (const item of itemsOf(other.edit)) items.add(item);
    }
    return needed;
  }

  sealed(list: string, entry: Entry): Sealed {
    const after = [...entry.after, ...this.before(entry).map(({ id }) => id)].slice(-MAX_AFTER);
    return limitedToSeen({ list, ...entry.edit, id: entry.id, token: joined([entry.token, entry.sight ?? ""]), after, writer: this.writer, cluster: entry.cluster.id });
  }

  noteAnswer(id: string, token: string, session: string): void {
    for (const entry of this.#open(id)) {
      [entry.isAnswered, this.session] = [true, session];
      this.answers = [...this.answers.slice(1 - Math.max(MAX_ANSWERS, this.entries.length)), [id, token]];
    }
  }

  noteFailure(id: string, code: Code, message: string): void {
    for (const entry of this.#open(id)) {
      this.entries = this.entries.filter((other) => other !== entry);
      this.failed.push({ number: entry.number, edit: entry.edit, code, message });
    }
  }

  /** Whether an entry that has got `session_lost` takes nothing that is lost, and may be taken by this cluster. */
  canStartAfresh(entry: Entry, cluster: KnownCluster): boolean {
    if (cluster.id === entry.cluster.id) return !!(entry.token || entry.sight) && this.#needsNoToken(entry);
    const takesWhatStays = this.before(entry).some((it) => takesFrom(entry.edit, it.edit));
    return canReplace(cluster, entry.cluster) && this.#canMove(entry) && !takesWhatStays;
  }

  /** Frees an entry of what this cluster does not have. */
  startAfresh(id: string, cluster: KnownCluster): void {
    for (const entry of this.#open(id)) {
      [entry.token, entry.sight, entry.sawNothing] = ["", "", true];
      if (entry.cluster.id !== cluster.id) [entry.cluster, entry.after] = [cluster, []];
    }
  }

  dismiss(number: number): void {
    this.failed = this.failed.filter((failure) => failure.number !== number);
  }

  /** Takes a list that is known to cover an earlier state, unless the store has got further since. */
  show({ list, token }: { list: JsonList; token: string }, covered: Queue, cluster: KnownCluster): void {
    if (this.pending.length > 0 || this.writer !== covered.writer || this.queued !== covered.queued || this.session !== covered.session) return;
    this.done = [...this.done, ...this.entries.map(({ number, id }): [number, string] => [number, id])].slice(-MAX_ENTRIES);
    const returned = this.#moveTo(cluster);
    [this.shown, this.token, this.session, this.entries, this.recalled, this.left] = [list, token, token, [], [], ""];
    this.answers = this.answers.slice(-MAX_ANSWERS);
    if (returned) this.#queueAgain(returned);
  }

  /** Answered entries whose results are known, if there are enough, and the tokens that have seen `shown` with just those. */
  toFold(): { folded: Entry[]; tokens: string } | undefined {
    const [folded, held, answers] = [[] as Entry[], new Set<string>(), new Map(this.answers)];
    const made = ({ id }: Entry) => editOf(answers.get(id) ?? "");
    for (const entry of this.former.length > 0 || this.pending.length > 0 ? [] : this.entries) {
      if (entry.isUnclear || entry.cluster.id !== this.cluster.id || !made(entry) || isAbout(entry.edit, held)) itemsOf(entry.edit).forEach((item) => held.add(item));
      else if (folded.push(entry) === FOLDED_TOGETHER) return { folded, tokens: joined([this.token, ...folded.map(made)]) };
    }
    return undefined;
  }

  /** Makes room, with a node's join of those tokens, unless the store has got further since. */
  fold(tokens: string, join: string): void {
    const due = this.toFold();
    if (due?.tokens !== tokens) return;
    const held = notAmong(due.folded, this.entries);
    for (const entry of held) entry.after.push(...notAmong(held, this.before(entry)).map(({ id }) => id));
    this.done = [...this.done, ...due.folded.map(({ number, id }): [number, string] => [number, id])].slice(-MAX_ENTRIES);
    [this.shown, this.token, this.entries, this.left] = [withContents(this.shown, this.with(due.folded).expected()), join, held, ""];
  }

  /** The list as it will be, if nobody else edits it. */
  expected(): List {
    const list = toList(this.shown);
    for (const { edit, spared = [] } of this.withoutUnclear().entries) {
      for (const part of partsOf(edit)) apply(list, part);
      for (const [item, quantity] of spared) apply(list, { op: "add", item, quantity });
    }
    const items = inOrder([...list.items].filter(([, quantity]) => quantity > 0));
    const texts = [...list.itemFields].filter(([, fields]) => fields.size > 0);
    return { ...list, items, fields: inOrder(list.fields), itemFields: inOrder(texts.map(([item, fields]) => [item, inOrder(fields)])) };
  }

  #needsNoToken({ edit, token, sight, sawNothing }: Entry): boolean {
    // An earlier release has not noted that, but its list may still be here.
    const hasItsList = token === this.token && !sight;
    return takes(edit) === "nothing" || !!sawNothing || (hasItsList && !takesAny(edit, this.shown));
  }

  #canMove(entry: Entry): boolean {
    return takes(entry.edit) === "nothing" || (this.#needsNoToken(entry) && entry.after.length === 0);
  }

  /** Notes which entries each former cluster lacks. Gives this one's, if it is one. */
  #moveTo(cluster: KnownCluster): Former | undefined {
    const followed = [...this.former, { cluster: this.cluster, owed: [], unkept: 0 }];
    [this.former, this.cluster] = [[], cluster];
    for (const former of followed) {
      for (const entry of this.entries.filter((it) => it.cluster.id !== former.cluster.id)) {
        const { number, edit, id } = entry;
        if (former.owed.length === MAX_ENTRIES) former.unkept += 1;
        else former.owed.push({ number, edit, id, token: "", after: [], cluster: former.cluster, isAnswered: false, sawNothing: this.#canMove(entry) });
      }
      if (former.cluster.id === cluster.id) return former;
      const [oldest] = former.owed;
      if (former.cluster.id && (!oldest || unixMsOf(this.lastId) - unixMsOf(oldest.id) < OWED_MS)) this.former.push(former);
    }
    return undefined;
  }

  #queueAgain({ owed, unkept }: Former): void {
    const [code, fate] = ["session_lost", "went only to a cluster that stood in for this one"] as const;
    for (const entry of owed) {
      if (takes(entry.edit) === "nothing" || entry.sawNothing) this.entries.push({ ...entry, number: ++this.queued });
      else this.failed.push({ number: entry.number, edit: entry.edit, code, message: `this edit ${fate}` });
    }
    if (unkept) this.failed.push({ number: ++this.queued, edit: { op: "batch", edits: [] }, code, message: `${unkept} more edits ${fate}` });
  }

  /** Limits a new entry to a view that differs from the store in its items. */
  #bind(entry: Entry, seen: Queue): void {
    const [shown, present] = [about(entry.edit, seen.entries), about(entry.edit, this.entries)];
    const gone = notAmong(present, shown);
    // An emptied store counts from 1 again, so such a number may be another tab's.
    if (seen.writer !== this.writer && (gone.length < shown.length || this.done.some(([number]) => gone.some((it) => it.number === number)))) {
      throw new Failed("stale_token", "the store has been emptied since the last view; look at the view again");
    }
    const ids = new Map([...gone.filter(({ isAnswered }) => isAnswered).map(({ number, id }) => [number, id] as const), ...this.done]);
    // One that has no id here has failed, unless `done` has had no room for it.
    const isForgotten = this.done.length === MAX_ENTRIES && gone.some(({ number }) => !ids.has(number) && number < this.done[0]![0]);
    if (isForgotten || shown.length > MAX_AFTER) throw new Failed("stale_token", "too much has been queued since the last view; look at the view again");
    [entry.token, entry.cluster, entry.after] = [seen.token, seen.cluster, gone.flatMap(({ number }) => ids.get(number) ?? [])];
    const unseen = notAmong(shown, present);
    [entry.unseen, entry.spared] = [unseen.map(({ number }) => number), spared(entry.edit, unseen)];
    entry.isUnclear = this.#isUnclear(entry.edit, seen, unseen);
    this.#recall(entry, seen, ids);
  }

  #recall(entry: Entry, seen: Queue, ids: ReadonlyMap<number, string>): void {
    for (const other of notAmong([...this.recalled, ...this.entries], seen.neededBy(entry)).filter(({ number }) => ids.has(number))) {
      const after = [...other.after, ...seen.before(other).flatMap(({ number }) => ids.get(number) ?? [])];
      // An increase means the same whatever it names, and a long run of them would name each other.
      this.recalled.push({ ...other, id: ids.get(other.number)!, after: takes(other.edit) === "nothing" ? after.slice(-1) : after });
    }
    this.recalled.sort((one, other) => one.number - other.number);
  }

  #isUnclear(edit: Change, seen: Queue, unseen: Entry[]): boolean {
    const now = this.with(notAmong(unseen, this.entries).map(asQueued)).expected();
    const then = (this.shown.round === seen.shown.round ? seen : new Queue()).expected();
    const changed = placesIn(now).filter((place) => valueAt(now, place) !== valueAt(then, place));
    const others = unseen.flatMap((entry) => partsOf(entry.edit));
    const isContested = (part: Part) => changed.some((place) => reaches(part, place)) || others.some((other) => vies(part, other, then));
    return partsOf(edit).some((part) => takes(part) !== "nothing" && isContested(part)) || about(edit, this.unclear).length > 0;
  }

  /** Nothing, if that view lacks an ordered operation or an entry, or if another tab may have shown a newer list. */
  #toLeave(seen: Queue): string {
    const lacksAnEntry = notAmong(seen.entries, this.entries).length > 0 || seen.entries.filter(({ number }) => number > seen.queued).length !== this.queued - seen.queued;
    if (lacksAnEntry || seen.shared !== this.shared || seen.shown.position !== this.shown.position || seen.cluster.id !== this.cluster.id) return "";
    const { shown, token, cluster, entries } = seen.withoutFailed(this);
    return JSON.stringify({ shown, token, cluster, entries: notAmong(this.entries, entries) });
  }

  #open(id: string): Entry[] {
    return this.pending.filter((entry) => entry.id === id);
  }
}

export function looksAlike(one: unknown, other: unknown): boolean {
  const spelled = (shown: unknown) => JSON.stringify(shown, (_, value) => (value instanceof Map || value instanceof Set ? [...value] : value));
  return spelled(one) === spelled(other);
}

function about(edit: Change, entries: Entry[]): Entry[] {
  const items = itemsOf(edit);
  return entries.filter((entry) => isAbout(entry.edit, items));
}

function notAmong(others: readonly Entry[], entries: readonly Entry[]): Entry[] {
  const numbers = new Set(others.map(({ number }) => number));
  return entries.filter(({ number }) => !numbers.has(number));
}

/** All that a list shows of an edit's items. */
function look({ round, items, fields, itemFields }: List, edit: Change): unknown {
  return [round, ...[...itemsOf(edit)].map((item) => [items.get(item), item ? itemFields.get(item) : fields])];
}

function spared(edit: Change, unseen: Entry[]): [string, number][] {
  const replaced = new Set(partsOf(edit).flatMap(({ op, item }) => (op === "set" || op === "remove" ? [item!] : [])));
  return [...new Queue().with(unseen.map(asQueued)).expected().items].filter(([item]) => replaced.has(item));
}

/** A field, or else an item's quantity. */
type Place = Pick<Part, "item" | "field">;

function placesIn({ items, fields, itemFields }: List): Place[] {
  const texts = [[undefined, fields] as const, ...itemFields].flatMap(([item, fields]) => Array.from(fields.keys(), (field) => ({ item, field })));
  return [...texts, ...Array.from(items.keys(), (item) => ({ item }))];
}

function valueAt(list: List, { item, field }: Place): string | number | undefined {
  return field === undefined ? list.items.get(item!) : (item === undefined ? list.fields : list.itemFields.get(item))?.get(field);
}

const reaches = (part: Part, place: Place): boolean => part.item === place.item && (part.op === "remove" || part.field === place.field);

function takesAny(edit: Change, shown: JsonList): boolean {
  const places = takes(edit) === "nothing" ? [] : placesIn(toList(shown));
  return partsOf(edit).some((part) => takes(part) !== "nothing" && places.some((place) => reaches(part, place)));
}

/** Whether the result of two edits that have not seen each other is more than a sum. */
function vies(part: Part, unseen: Part, seen: List): boolean {
  const isSum = takes(unseen) === "nothing" && (takes(part) === "all" || (seen.items.get(part.item!) ?? 0) >= -part.by!);
  return !isSum && (reaches(part, unseen) || reaches(unseen, part));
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
