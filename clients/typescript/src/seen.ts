// What an outbox's caller has been shown. The store may be ahead of that, but only this says what a queued edit takes away.

import type { Handover } from "./handover.js";
import { MAX_ENTRIES, looksAlike, type Entry, type Queue } from "./queued.js";

export class Seen {
  #viewed?: Queue;
  #listsGiven = 0;
  #own: Entry[] = [];

  constructor(readonly handover: Handover) {}

  noteView(state: Queue, listsGiven: number): void {
    [this.#viewed, this.#listsGiven] = [state, listsGiven];
    this.handover.noteView(state);
  }

  /** Without one, or if the session has given it a list since, the caller acts on the outbox as it is. */
  lastView(listsGiven: number): Queue | undefined {
    return listsGiven === this.#listsGiven ? this.#viewed : undefined;
  }

  /** The caller also knows the edits that it has queued since. */
  withOwn(viewed: Queue): Queue {
    return viewed.with([...viewed.entries, ...this.#since(viewed)]);
  }

  /** The last entry is the caller's. */
  noteQueued(state: Queue, viewed: Queue): void {
    const entry = state.entries.at(-1)!;
    this.handover.noteEntry(entry, state);
    // What it spares, the caller has not been shown.
    this.#own = [...this.#since(viewed), { ...entry, spared: [], sparedTexts: [] }];
    if (this.#own.length >= MAX_ENTRIES) this.#viewed = undefined;
  }

  /** Whoever has seen a list has seen every state that looks the same. */
  noteState(state: Queue): void {
    this.handover.noteState(state);
    if (this.#viewed && state.limited.length === 0 && looksAlike(this.withOwn(this.#viewed).expected(), state.expected())) this.noteView(state, this.#listsGiven);
  }

  #since(viewed: Queue): Entry[] {
    return this.#own.filter(({ number }) => number > viewed.queued);
  }
}
