// What an outbox's caller has been shown. The store may be ahead of that, but only this says what a queued edit takes away.

import { MAX_ENTRIES, looksAlike, type Entry, type Queue } from "./queued.js";

export class Seen {
  /** The state under the last view that the caller got. Without one, the caller acts on the outbox as it is. */
  viewed?: Queue;
  #own: Entry[] = [];

  /** The caller also knows the edits that it has queued since. */
  withOwn(viewed: Queue): Queue {
    return viewed.with([...viewed.entries, ...this.#since(viewed)]);
  }

  noteQueued(entry: Entry, viewed: Queue): void {
    this.#own = [...this.#since(viewed), entry];
    if (this.#own.length >= MAX_ENTRIES) this.viewed = undefined;
  }

  /** Whoever has seen a list has seen every state that looks the same. */
  noteState(state: Queue): void {
    if (this.viewed && looksAlike(this.withOwn(this.viewed).expected(), state.expected())) this.viewed = state;
  }

  #since(viewed: Queue): Entry[] {
    return this.#own.filter(({ number }) => number > viewed.queued);
  }
}
