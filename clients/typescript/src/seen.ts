// What an outbox's caller is shown. The store may be ahead of that, but only this says what a queued edit takes away.
//
// A view is one list, with edits whose results on that list are known. So the caller who has queued an unclear entry keeps
// the older list until the entry is answered, and any other is shown the store's without the entry.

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
    const kept = this.#kept ?? (entry.isUnclear ? this.withOwn(viewed) : undefined);
    this.#kept = kept && Object.assign(kept.with([...kept.entries, asQueued(entry)]), { queued: entry.number });
    this.#own = [...this.#since(viewed), asQueued(entry)];
    if (this.#own.length >= MAX_ENTRIES) this.#viewed = undefined;
  }

  /** Whoever has seen a list has seen every state that looks the same. */
  noteState(state: Queue): void {
    this.handover.noteState(state);
    this.#kept = state.unclear.length > 0 && this.#kept?.writer === state.writer ? this.#kept.withoutFailed(state) : undefined;
    if (this.#viewed && state.limited.length === 0 && looksAlike(this.withOwn(this.#viewed).expected(), state.expected())) this.noteView(state, this.#listsGiven);
  }

  #since(viewed: Queue): Entry[] {
    return this.#own.filter(({ number }) => number > viewed.queued);
  }
}
