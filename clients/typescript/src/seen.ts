// What an outbox's caller is shown. The store may be ahead of that, but only this says what a queued edit takes away.
//
// A view is one list, with edits whose results on that list are known. So the caller who has queued an unclear entry keeps
// the older list until the entry is answered, and any other is shown the store's without the entry.

import { decreases } from "./effects.js";
import type { Handover } from "./handover.js";
import { MAX_ENTRIES, asQueued, looksAlike, type Entry, type Queue } from "./queued.js";

export class Seen {
  #viewed?: Queue;
  #listsGiven = 0;
  #own: Entry[] = [];
  #kept?: Queue;

  constructor(readonly handover: Handover) {}

  resume(state: Queue): void {
    this.#kept = state.asLeft();
  }

  toShow(state: Queue): Queue {
    return this.#kept ?? state.withoutUnclear();
  }

  noteView(state: Queue, listsGiven: number): void {
    [this.#viewed, this.#listsGiven] = [this.toShow(state), listsGiven];
    this.handover.noteView(this.#viewed, state);
  }

  /** The last view, or else the next. If the session has given the caller a list since, the outbox as it is. */
  actedOn(state: Queue, listsGiven: number): Queue {
    return listsGiven === this.#listsGiven ? (this.#viewed ?? this.toShow(state)) : state;
  }

  /** The caller also knows the edits that it has queued since. */
  withOwn(viewed: Queue): Queue {
    return viewed.with([...viewed.entries, ...this.#since(viewed)]);
  }

  /** The last entry is the caller's. */
  noteQueued(state: Queue, viewed: Queue): void {
    const entry = state.entries.at(-1)!;
    this.handover.noteQueued(entry, state);
    const own = this.#asKnown(asQueued(entry), viewed);
    const kept = this.#kept ?? (entry.isUnclear ? this.withOwn(viewed) : undefined);
    this.#kept = kept && Object.assign(kept.with([...kept.entries, own]), { queued: entry.number });
    this.#own = [...this.#since(viewed), own];
    if (this.#own.length >= MAX_ENTRIES) this.#viewed = undefined;
  }

  /** Whoever has seen a list has seen every state that looks the same. But only the older list is known to lack a call that raced the newer. */
  noteState(state: Queue): void {
    this.handover.noteState(state);
    this.#kept = state.unclear.length > 0 && this.#kept?.writer === state.writer ? this.#kept.withoutFailed(state) : undefined;
    if (!this.#viewed || state.limited.length > 0 || (state.token !== this.#viewed.token && this.handover.racesACall())) return;
    if (looksAlike(this.withOwn(this.#viewed).expected(), state.expected())) this.noteView(state, this.#listsGiven);
  }

  /** A decrease also takes from the session's calls that its view lacks. Its `spared` then has the difference that those make. */
  #asKnown(entry: Entry, viewed: Queue): Entry {
    const calls = this.handover.callsSince(viewed, entry.edit);
    if (calls.length === 0) return entry;
    const seen = this.withOwn(viewed);
    const steps = seen.entries.map((it) => (decreases(it.edit).length > 0 ? { ...it, spared: [] } : it));
    for (const call of calls) {
      const place = steps.findIndex((it) => this.handover.isQueuedAfter(it, call));
      steps.splice(place < 0 ? steps.length : place, 0, { ...entry, number: 0, edit: call.edit });
    }
    const [known, shown] = [steps, seen.entries].map((it) => seen.with([...it, entry]).expected().items);
    const lowered = new Set(decreases(entry.edit).map(({ item }) => item!));
    return { ...entry, spared: Array.from(lowered, (item) => [item, (known!.get(item) ?? 0) - (shown!.get(item) ?? 0)]) };
  }

  #since(viewed: Queue): Entry[] {
    return this.#own.filter(({ number }) => number > viewed.queued);
  }
}
