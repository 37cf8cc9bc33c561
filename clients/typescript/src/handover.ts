// What an outbox lets its session see: the views that its caller has got, and the edits that those showed or the caller queued.
//
// Of all else that the outbox holds, the session has only the part of a token that says what it needs.

import type { Pending } from "./backlog.js";
import { Moment, type Clock } from "./clock.js";
import { decreases } from "./effects.js";
import type { Answered } from "./log.js";
import { editOf, joined, needsOf, sightOf } from "./parts.js";
import type { Past } from "./past.js";
import { Queue, type Entry } from "./queued.js";
import { MAX_AFTER, isAbout, itemsOf, takes, type Change, type Sealed } from "./sealed.js";

interface Known {
  entry: Entry;
  /** The last state that had it, and so the entries that it names. */
  holder: Queue;
  pending: Pending;
  /** By which the session has seen it, once it is answered. It is empty if the session can only name it. */
  token?: string;
  /** In the session's order, if the caller has queued it. */
  place?: number;
  /** The number of the session's latest answer by then. */
  saw?: number;
}

export class Handover {
  #viewed = new Queue();
  readonly #known = new Map<number, Known>();
  #kept = "";
  #timesForgotten = 0;
  #forgotten: { times: number; needs: string };
  #isClosed = false;
  #writer = "";
  /** When the outbox got the store's list and the last view's, with the number of the session's latest answer by then. */
  readonly #arrivals = new Map<string, { moment: Moment; answers: number }>();

  constructor(
    readonly name: string,
    readonly past: Past,
    readonly clock: Clock,
  ) {
    this.#forgotten = { times: past.timesForgotten, needs: "" };
  }

  /** What the store needs and the session has been made to forget. The store's next list must still cover that. */
  forgotten(state: Queue): string {
    if (this.#forgotten.times !== this.past.timesForgotten) this.#forgotten = { times: this.past.timesForgotten, needs: needsOf(state.session) };
    return this.#forgotten.needs;
  }

  /** A list has covered it, or none ever will. */
  dropForgotten(): void {
    this.#forgotten.needs = "";
  }

  close(): void {
    this.#isClosed = true;
    for (const { pending, token } of this.#known.values()) {
      pending.isAbandoned = token === undefined;
      this.past.backlog.end(pending);
    }
  }

  /** Another tab has left these tokens in the store. A rescue must keep them, unless it can send their new `edits` itself. */
  noteFound(session: string, edits: readonly string[] | undefined, forgotten: string): void {
    const needs = joined(needsOf(session).split(",").filter((token) => !forgotten.split(",").includes(token)));
    if (!needs) return;
    if (!edits?.every((id) => this.past.log.answerTo(id))) {
      this.past.log.noteResumed(needs, this.#kept);
      this.#kept = needs;
    }
    this.past.need(needs);
  }

  noteView(view: Queue, state: Queue): void {
    if (this.#timesForgotten !== this.past.timesForgotten) {
      [this.#timesForgotten, this.#viewed] = [this.past.timesForgotten, new Queue()];
      for (const [number, { token }] of this.#known) if (token !== undefined) this.#drop(number);
    }
    if (view === this.#viewed) return;
    if (view.token && view.token !== this.#viewed.token) {
      const present = new Set([...view.entries, ...state.entries].map(({ number }) => number));
      const covered = [...this.#known.keys()].filter((number) => !present.has(number)).map((number) => this.#drop(number));
      this.past.see(sightOf(view.token), [sightOf(this.#viewed.token), ...covered]);
      this.past.noteList(view.token);
    }
    this.#viewed = view;
    this.past.unshown.noteView(view.token);
    for (const entry of view.entries) this.noteEntry(entry, view);
    this.noteState(state);
  }

  /** What the session has seen, if it has made edits that the view may lack. */
  sightBeyond(view: Queue): string {
    return this.past.unshown.noteView(view.token) ? sightOf(this.past.token) : "";
  }

  /** The answered edits of its items that the session has not queued. An increase takes from none. */
  callsAbout(edit: Change): Answered[] {
    return takes(edit) === "nothing" ? [] : this.past.log.seenAbout(edit).filter((it) => it.edit.writer !== this.#writer);
  }

  /** Those of the items that it decreases which the view's list cannot have, since they were made after that had come. */
  callsSince(view: Queue, edit: Change): Answered[] {
    const [lowered, arrival] = [new Set(decreases(edit).map(({ item }) => item!)), this.#arrivals.get(view.token)];
    if (lowered.size === 0 || !arrival) return [];
    return this.callsAbout(edit).filter((it) => it.number > arrival.answers && !this.clock.predates(it.edit.id, arrival.moment) && isAbout(it.edit, lowered));
  }

  /** Whether a list that comes now may or may not have one of the session's calls. */
  racesACall(): boolean {
    return this.past.unshown.hasMadeMore || [...this.past.underWay].some(({ isQueued }) => !isQueued);
  }

  isQueuedAfter({ number }: Entry, call: Answered): boolean {
    return (this.#known.get(number)?.saw ?? 0) >= call.number;
  }

  noteEntry(entry: Entry, holder: Queue): void {
    if (this.#known.has(entry.number)) return;
    const pending = this.past.backlog.add(entry.edit);
    this.#known.set(entry.number, { entry, holder, pending });
    if (this.#isClosed) this.past.backlog.end(pending);
  }

  noteQueued(entry: Entry, state: Queue): void {
    this.noteEntry(entry, state);
    this.#known.get(entry.number)!.place = this.past.log.unanswered.nextPlace();
  }

  noteSaw(number: number, saw: number): void {
    const known = this.#known.get(number);
    if (!known) return;
    known.saw = saw;
    this.past.log.noteSaw(known.entry.id, saw);
  }

  /** Whether a call of its items is under way that was made before it was queued. That must not take it. */
  isBehindACall({ number, edit }: Entry): boolean {
    const place = this.#known.get(number)?.place ?? 0;
    return [...this.past.underWay].some((call) => call.place < place && isAbout(call.edit, itemsOf(edit)));
  }

  /** A queued increase also names its session's earlier decreases that have no answer. Those could take it otherwise. */
  afterOf({ number }: Entry, sealed: Sealed): string[] {
    const earlier = takes(sealed) === "nothing" ? this.past.log.unanswered.before(sealed, this.#known.get(number)?.place ?? 0) : [];
    const ids = earlier.flatMap(({ edit }) => (decreases(edit).length > 0 && !this.past.log.unanswered.foreign.has(edit.id) ? [edit.id] : []));
    return [...new Set([...(sealed.after ?? []), ...ids])].slice(0, MAX_AFTER);
  }

  noteState(state: Queue): void {
    this.#writer = state.writer;
    for (const token of this.#arrivals.keys()) if (token !== state.token && token !== this.#viewed.token) this.#arrivals.delete(token);
    if (!this.#arrivals.has(state.token)) this.#arrivals.set(state.token, { moment: new Moment(), answers: this.past.log.answers });
    for (const [number, { holder }] of this.#known) if (holder.writer !== state.writer) this.#drop(number);
    const ids = new Map([...state.done, ...state.entries.map(({ number, id }) => [number, id] as const)]);
    const pending = new Set(state.pending.map(({ number }) => number));
    for (const entry of state.entries) {
      const known = this.#known.get(entry.number);
      if (known) [known.entry, known.holder] = [entry, state];
    }
    for (const [number, known] of this.#known) {
      const id = ids.get(number);
      if (id === undefined) {
        this.#drop(number);
      } else if (known.token === undefined && id) {
        known.entry = { ...known.entry, id };
        this.past.knownQueued.add(id);
        if (pending.has(number)) continue;
        [known.token, known.pending.id] = [this.#handOver(known, state), id];
        this.past.backlog.end(known.pending);
      }
    }
  }

  #handOver(known: Known, state: Queue): string {
    const [{ log }, { entry }] = [this.past, known];
    const stored = new Map(state.answers).get(entry.id);
    if (stored && !log.answerTo(entry.id)) log.noteAnswer({ edit: this.#sealed(known, state), place: 0, knew: 0 }, stored, false);
    const answer = log.answerTo(entry.id);
    log.noteSeen(entry.id);
    log.noteSaw(entry.id, known.saw);
    if (answer) this.past.see(editOf(answer));
    // Another tab had the answer, too long ago.
    else log.noteUnanswered({ edit: this.#sealed(known, state), place: log.unanswered.nextPlace(), knew: 0 });
    return editOf(answer);
  }

  #sealed({ entry, holder }: Known, state: Queue): Sealed {
    const done = new Map(state.done);
    const replaced = holder.before(entry).flatMap(({ number }) => done.get(number) ?? []);
    return state.sealed(this.name, { ...entry, after: [...entry.after, ...replaced] });
  }

  #drop(number: number): string {
    const { entry, token, pending } = this.#known.get(number)!;
    this.past.backlog.end(pending);
    this.#known.delete(number);
    this.past.knownQueued.delete(entry.id);
    if (token !== undefined) this.past.log.unanswered.pop(entry.id);
    return token ?? "";
  }
}
