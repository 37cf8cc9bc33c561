// A process may make its stored calls again after a crash. An edit among them must not take what the session has been shown since.
//
// Only an edit under an id from before that showing can be such a replay.

import { Moment, type Clock } from "./clock.js";
import { asShown, encloses, isDivisible, sightOf } from "./parts.js";

const MAX_REFUSALS = 1000;
const MAX_REPEATS = 32;
const MAX_STEPS = 1000;

/** The answer to an ordered operation that the caller has repeated. The session's token has not seen what it showed. */
export interface Repeat {
  sight: string;
  showsList: boolean;
  at: Moment;
}

export interface Limit {
  /** What the edit had seen if it is a replay. */
  sight: string;
  /** It may as well be a new decision, which has seen more. */
  isUnclear: boolean;
  /** The sight has the session's own edits up to this answer. */
  since?: number;
}

/** What the session had seen before a new edit made it see the answers to repeats. */
interface BeforeRepeats {
  sight: string;
  last: Moment;
}

export class Replays {
  readonly #stored: string;
  readonly #opened = new Moment();
  #hasSeenMore = false;
  /** The ids of its ordered operations, until one is tried twice. Its caller may then get that answer for the first time. */
  #steps: Set<string> | undefined = new Set();
  #lists = 0;
  /** The ids that got `stale_token`, each with the number of lists until then. */
  readonly #refused = new Map<string, number>();
  readonly #repeats: Repeat[] = [];
  #before?: BeforeRepeats;

  constructor(resumed: string) {
    this.#stored = sightOf(resumed);
  }

  /** Gives the repeats that the session now sees. */
  noteList(token: string): Repeat[] {
    if (!isDivisible(token)) return [];
    [this.#lists, this.#hasSeenMore, this.#before] = [this.#lists + 1, true, undefined];
    return this.#repeats.splice(0);
  }

  /** For the call of an ordered operation. One without a `given` id is no replay. */
  noteStep(given: string): void {
    if (this.#steps && given && !this.#steps.has(given) && this.#steps.size < MAX_STEPS) this.#steps.add(given);
    else this.#steps = undefined;
  }

  /** For any answer that may have seen others' edits which its request had not. */
  noteAnswer(token: string, showsList: boolean, wasRetried = false): void {
    if (encloses(token)) {
      this.#repeats.push({ sight: sightOf(asShown(token)), showsList, at: new Moment() });
      if (wasRetried) this.#steps = undefined;
    } else if (isDivisible(token)) {
      this.#hasSeenMore = true;
    }
  }

  /** How many of them an edit has seen, or may have. One without a `given` id is no replay. */
  repeatsBefore(given: string, clock: Clock): number {
    return given && this.#isReplay(given, clock) ? 0 : this.#repeats.length;
  }

  get excessRepeats(): number {
    return Math.max(0, this.#repeats.length - MAX_REPEATS);
  }

  /** Gives the oldest repeats, for a session with this token to see. */
  release(count: number, token: string): Repeat[] {
    const repeats = this.#repeats.splice(0, count);
    this.#before = { sight: this.#before?.sight ?? sightOf(token), last: repeats.at(-1)!.at };
    return repeats;
  }

  /** For an edit that may have been made before the session saw all that it has by now. */
  limit(id: string, clock: Clock): Limit | undefined {
    if (this.isDecidedAnew(id)) return undefined;
    if (this.#stored && this.#hasSeenMore && clock.predates(id, this.#opened)) return { sight: this.#stored, isUnclear: true };
    if (!this.#before || !clock.predates(id, this.#before.last)) return undefined;
    return { sight: this.#before.sight, isUnclear: !this.#isReplay(id, clock) };
  }

  isDecidedAnew(id: string): boolean {
    return (this.#refused.get(id) ?? this.#lists) !== this.#lists;
  }

  /** Once it has been shown another list, the caller has decided anew. */
  noteRefusal(id: string): void {
    this.#refused.set(id, this.#lists);
    if (this.#refused.size > MAX_REFUSALS) this.#refused.delete(this.#refused.keys().next().value!);
  }

  /** Whether the id is older than the session, and that has done nothing but make stored calls once more. */
  #isReplay(id: string, clock: Clock): boolean {
    return !!this.#steps && !this.#hasSeenMore && clock.predates(id, this.#opened);
  }
}
