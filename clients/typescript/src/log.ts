// The edits that a session may have to send again by itself.

import { isAbout, itemsOf, type Sealed } from "./sealed.js";

/** As many as `after` may name. */
const MAX_UNANSWERED = 1000;
const MAX_ANSWERED = 256;
const MAX_KEPT_TOKENS = 64;

export interface Entry {
  edit: Sealed;
  /** Its token covers the session's answers up to this number. */
  knew: number;
  /** The cluster in which it may have taken effect. */
  doubt?: string;
  /** No new edit names it, but one that was prepared before the refusal may. */
  isRefused?: boolean;
}

interface Answer {
  number: number;
  token: string;
}

export type Answered = Entry & Answer;

export class Log {
  answers = 1;
  /** Oldest first. A later edit of the same item names them, and a node may ask for them. */
  readonly #unanswered = new Map<string, Entry>();
  /** In the order of their answers, until a majority is known to have them. */
  readonly #answered = new Map<string, Answered>();
  /**
   * Tokens for the edits that it cannot send again: the one that the session was opened with, and those of edits that
   * `#answered` had no room for. Resending must leave these covered.
   */
  #kept: Answer[];
  /** Up to this answer even `#kept` has had no room, so nothing is resent until a majority has those edits. */
  #unknownUntil = 0;

  constructor(resumed: string) {
    this.#kept = resumed ? [{ number: 1, token: resumed }] : [];
  }

  noteResumed(token: string): void {
    this.#kept.push({ number: ++this.answers, token });
  }

  /** The `after` of a new edit. */
  idsBefore(edit: Sealed): string[] {
    const [items, ids] = [itemsOf(edit), [] as string[]];
    for (const [id, entry] of this.#unanswered) {
      if (id === edit.id) break;
      if (!entry.isRefused && isAbout(entry.edit, items)) ids.push(id);
    }
    return ids;
  }

  /** Notes an edit that is prepared, or whose call has failed. */
  noteUnanswered(entry: Entry): void {
    const { id } = entry.edit;
    const known = this.#unanswered.get(id);
    if (known) {
      const doubt = entry.doubt ?? known.doubt;
      const kept = entry.isRefused ? known : { ...entry, knew: Math.max(entry.knew, known.knew) };
      this.#unanswered.set(id, { ...kept, doubt, isRefused: entry.isRefused && doubt === undefined });
    } else if (!entry.isRefused && !this.#answered.has(id)) {
      this.#unanswered.set(id, entry);
      if (this.#unanswered.size > MAX_UNANSWERED) popOldest(this.#unanswered);
    }
  }

  noteAnswer({ edit, knew }: Entry, token: string): void {
    knew = Math.max(knew, this.#unanswered.get(edit.id)?.knew ?? 0);
    this.#unanswered.delete(edit.id);
    if (!this.#answered.has(edit.id)) this.#answered.set(edit.id, { edit, knew, number: ++this.answers, token });
    if (this.#answered.size > MAX_ANSWERED) {
      const oldest = popOldest(this.#answered);
      this.#kept = [...this.#keptSince(oldest.knew), { number: oldest.number, token: oldest.token }];
    }
    if (this.#kept.length > MAX_KEPT_TOKENS) [this.#kept, this.#unknownUntil] = [[], this.answers];
  }

  get(id: string): Entry | undefined {
    return this.#unanswered.get(id) ?? this.#answered.get(id);
  }

  /** The answered edits, and tokens for all others that the session has made. */
  toResend(): { answered: Answered[]; tokens: string[] } {
    return { answered: this.#unknownUntil ? [] : [...this.#answered.values()], tokens: this.#kept.map(({ token }) => token) };
  }

  /** An ordered operation has seen the answers up to this number, so a majority has those edits and all that they name. */
  noteAgreed(answers: number): void {
    this.#kept = this.#keptSince(answers);
    if (this.#unknownUntil <= answers) this.#unknownUntil = 0;
    for (const [id, { number, edit }] of this.#answered) {
      if (number > answers) break;
      this.#answered.delete(id);
      for (const named of edit.after ?? []) this.#unanswered.delete(named);
    }
  }

  clear(): void {
    this.#unanswered.clear();
    this.noteAgreed(this.answers);
  }

  #keptSince(answers: number): Answer[] {
    return this.#kept.filter(({ number }) => number > answers);
  }
}

function popOldest<E extends Entry>(entries: Map<string, E>): E {
  const oldest = entries.values().next().value!;
  entries.delete(oldest.edit.id);
  return oldest;
}
