// The edits that a session may have to send again by itself.

import { onlyUndoesADecrease, overtakes } from "./effects.js";
import { runOf, seesNothing } from "./parts.js";
import { isAbout, itemsOf, type Change, type Sealed } from "./sealed.js";
import { Unanswered, type Entry } from "./unanswered.js";

const MAX_ANSWERED = 10_000;
const MAX_KEPT_TOKENS = 64;
const MAX_AGREED = 256;
const MAX_RUNS = 8;

interface Answer {
  number: number;
  token: string;
}

export interface Answered extends Entry, Answer {
  /** From this answer on the session has seen it. One that it knows only from a list has none: the list's token names that. */
  seenAt?: number;
  /** A queued edit has seen what the session had by this answer, though its token may need less. */
  saw?: number;
  /** Of its latest repeats. What a node notes for those is no other session's edit either. */
  runs: string[];
  /** What a rescue must leave covered. */
  kept: string;
  wasResent?: boolean;
}

/** How far a rescue has come. One that has run out of time goes on from here. */
export class Copies {
  /** The ids that `tokens` stand for, each with whether it has a new copy. */
  readonly done = new Map<string, boolean>();
  readonly tokens = new Set<string>();
  /** The session's token when the last copy was made. */
  under?: string;
  /** A short text that stands for the session's tokens up to this mark. */
  rescued?: { token: string; sent: number };
}

export class Log {
  answers = 1;
  wasResent = false;
  copies = new Copies();
  /** It still has every edit that the session has seen since this answer. */
  forgottenUntil = 0;
  readonly unanswered = new Unanswered();
  /** In the order of their answers, until a majority is known to have them. */
  readonly #answered = new Map<string, Answered>();
  /** The latest that have left it since. In a resumed session, a replay must take them however many they are. */
  #agreed: Answered[] = [];
  readonly #maxAgreed: number;
  /**
   * Tokens for the edits that it cannot send again: the one that the session was opened with, and those of edits that
   * `#answered` had no room for. Resending must leave these covered.
   */
  #kept: Answer[];
  /** Up to this answer even `#kept` has had no room, so nothing is resent until a majority has those edits. */
  #unknownUntil = 0;

  constructor(resumed: string) {
    this.#maxAgreed = resumed ? MAX_ANSWERED : MAX_AGREED;
    this.#kept = resumed ? [{ number: 1, token: resumed }] : [];
  }

  noteResumed(token: string, covered: string): void {
    this.#kept = [...this.#kept.filter((kept) => kept.token !== covered), { number: ++this.answers, token }];
  }

  /** Notes an edit that is prepared, or whose call has failed. */
  noteUnanswered(entry: Entry): void {
    if (!this.#answered.has(entry.edit.id)) this.unanswered.note(entry);
  }

  /** One that was sent for another's sake had no turn. So an edit whose token is older may have yet to name it. */
  noteAnswer({ edit, place, knew }: Entry, token: string, isAside: boolean, kept = ""): void {
    if (!isAside) knew = Math.max(knew, this.unanswered.pop(edit.id)?.knew ?? 0);
    if (this.#answered.has(edit.id)) {
      this.noteRepeat(edit.id, token);
    } else {
      const number = ++this.answers;
      this.#answered.set(edit.id, { edit, place, knew, number, token, kept, runs: [], seenAt: seesNothing(token) ? undefined : number });
    }
    if (this.#answered.size > MAX_ANSWERED) {
      const oldest = this.#answered.values().next().value!;
      this.#answered.delete(oldest.edit.id);
      this.#kept = [...this.#keptSince(oldest.knew), { number: oldest.number, token: oldest.token }];
      this.#noteForgotten(oldest);
    }
    if (this.#kept.length > MAX_KEPT_TOKENS) [this.#kept, this.#unknownUntil] = [[], this.answers];
  }

  noteRepeat(id: string, token: string): void {
    const first = this.#answered.get(id);
    if (first) first.runs = [...first.runs, runOf(token)].slice(-MAX_RUNS);
  }

  /** The latest agreed edits that a rescue has sent. A later edit may have seen only their first copies. */
  get resentEarlier(): Answered[] {
    return this.#agreed.slice(-MAX_AGREED).filter(({ edit, wasResent }) => wasResent && !this.#answered.has(edit.id));
  }

  /** Of its answered edits. After a rescue, a prepared edit's token may still need the first copies of agreed ones. */
  runs(wasRescued: boolean): string[] {
    const entries = [...(wasRescued ? this.#agreed.slice(-MAX_AGREED) : []), ...this.#answered.values()];
    return entries.flatMap((it) => [runOf(it.token), ...it.runs]).filter(Boolean);
  }

  /** The known edits that a node must have before this one, each after those that it names itself. */
  neededBy(edit: Sealed, met = new Set<string>()): Entry[] {
    met.add(edit.id);
    const needed: Entry[] = [];
    const step = (entry: Entry) => ({ entry, named: [...(entry.edit.after ?? [])].reverse() });
    const path = [step({ edit, place: 0, knew: 0 })];
    for (let last = path.at(-1); last; last = path.at(-1)) {
      const id = last.named.pop();
      if (id === undefined) {
        needed.push(path.pop()!.entry);
      } else if (!met.has(id)) {
        met.add(id);
        const entry = this.get(id);
        if (entry) path.push(step(entry));
      }
    }
    return needed.slice(0, -1);
  }

  get(id: string): Entry | undefined {
    return this.unanswered.get(id) ?? this.#answered.get(id);
  }

  /** Whether another session has sealed it, and may have seen more than the token `own`. Call this before it enters the log. */
  noteIfForeign(sealed: Sealed, own = ""): boolean {
    const isWithin = ["", own].includes(sealed.token) && !sealed.after?.length;
    if (!isWithin && (!this.get(sealed.id) || seesNothing(this.answerTo(sealed.id)))) this.unanswered.foreign.add(sealed.id);
    return this.unanswered.foreign.has(sealed.id);
  }

  noteSeen(id: string): void {
    const entry = this.#answered.get(id);
    if (entry) entry.seenAt ??= ++this.answers;
  }

  /** For an edit that the session has had to name, and now sees by a list's token alone. */
  noteShown(id: string): void {
    this.unanswered.pop(id);
    this.forgottenUntil = ++this.answers;
  }

  noteSaw(id: string, saw = 0): void {
    const entry = this.#answered.get(id);
    if (entry) entry.saw = saw;
  }

  /** The unanswered edit with this id, if a later one has named it and replaces it. It must never get another token. */
  overtaken(id: string): Sealed | undefined {
    const first = this.unanswered.get(id)?.edit;
    const isLater = ({ edit }: Entry) => edit.after?.includes(id) && overtakes(edit, first!);
    return first && [...this.#agreed, ...this.#answered.values(), ...this.unanswered.standing].some(isLater) ? first : undefined;
  }

  answerTo(id: string): string {
    return this.#answered.get(id)?.token ?? "";
  }

  /** The answered edits of its items that the session has seen, oldest first. */
  seenAbout(edit: Change): Answered[] {
    const items = itemsOf(edit);
    return [...this.#agreed, ...this.#answered.values()].filter((entry) => entry.seenAt && isAbout(entry.edit, items));
  }

  answersAbout(edit: Sealed, since = 0): string[] {
    return this.seenAbout(edit).filter((entry) => entry.seenAt! > since && !onlyUndoesADecrease(edit, entry.edit)).map(({ token }) => token);
  }

  /** The answered edits, each after those that it names, and tokens for all others that the session has made. */
  toResend(): { answered: Answered[]; tokens: string[] } {
    const met = new Set<string>();
    const ordered = [...this.#answered].flatMap(([id, entry]) => (met.has(id) || this.#unknownUntil ? [] : [...this.neededBy(entry.edit, met), entry]));
    const tokens = new Set([...this.#kept.map(({ token }) => token), ...[...this.#answered.values()].flatMap(({ kept }) => kept || [])]);
    return { answered: ordered.flatMap(({ edit }) => this.#answered.get(edit.id) ?? []), tokens: [...tokens] };
  }

  /**
   * An ordered operation has seen the answers up to this number, so those edits need never be sent again.
   * An unanswered edit that they name is still to be named: the session has not seen it, and the majority may lack it.
   */
  noteAgreed(answers: number): void {
    [this.#kept, this.wasResent, this.copies] = [this.#keptSince(answers), false, new Copies()];
    if (this.#unknownUntil <= answers) this.#unknownUntil = 0;
    for (const [id, entry] of this.#answered) {
      if (entry.number > answers) break;
      this.#answered.delete(id);
      this.#agreed.push(entry);
      if (entry.seenAt) this.unanswered.pop(id);
      for (const named of entry.edit.after ?? []) if (this.unanswered.get(named)?.isRefused && !entry.edit.await_after) this.unanswered.pop(named);
    }
    for (const entry of this.#agreed.splice(0, this.#agreed.length - this.#maxAgreed)) this.#noteForgotten(entry);
  }

  clear(): void {
    this.unanswered.clear();
    this.noteAgreed(this.answers);
    this.#agreed = [];
  }

  #noteForgotten({ seenAt = 0 }: Answered): void {
    this.forgottenUntil = Math.max(this.forgottenUntil, seenAt);
  }

  #keptSince(answers: number): Answer[] {
    return this.#kept.filter(({ number }) => number > answers);
  }
}
