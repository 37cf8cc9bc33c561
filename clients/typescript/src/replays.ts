// A process may make its stored calls again after a crash. An edit among them must not take what the session has been shown since.
//
// Only an edit under an id from before that showing can be such a replay.

import { Moment, type Clock } from "./clock.js";
import { asShown, encloses, isDivisible, sightOf } from "./parts.js";

const MAX_REFUSALS = 1000;
const MAX_REPEATS = 32;

/** The answer to an ordered operation that the caller has repeated. The session's token has not seen what it showed. */
export interface Repeat {
  sight: string;
  showsList: boolean;
  /** The library had tried the call again by itself, so its caller may have made it only once. */
  wasRetried: boolean;
  at: Moment;
}

interface Limit {
  /** What the edit had seen if it is a replay. */
  sight: string;
  /** It may as well be a new decision, which has seen more. */
  isUnclear: boolean;
}

/** What the session had seen before a new edit made it see the answers to repeats. */
interface BeforeRepeats {
  sight: string;
  /** When the first of those came, unless the session has seen anything else since. */
  first?: Moment;
  last: Moment;
}

export class Replays {
  readonly #stored: string;
  readonly #opened = new Moment();
  #hasSeenMore = false;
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

  /** For any answer that may have seen others' edits which its request had not. */
  noteAnswer(token: string, showsList: boolean, wasRetried = false): void {
    if (encloses(token)) {
      this.#repeats.push({ sight: sightOf(asShown(token)), showsList, wasRetried, at: new Moment() });
    } else if (isDivisible(token)) {
      this.#hasSeenMore = true;
      if (this.#before) this.#before.first = undefined;
    }
  }

  /** How many of them an edit has seen, or may have. One without a `given` id is no replay. */
  repeatsBefore(given: string, clock: Clock): number {
    return this.#repeats.map(({ at, wasRetried }) => wasRetried || !(given && clock.predates(given, at))).lastIndexOf(true) + 1;
  }

  get excessRepeats(): number {
    return Math.max(0, this.#repeats.length - MAX_REPEATS);
  }

  /** Gives the oldest repeats, for a session with this token to see. */
  release(count: number, token: string): Repeat[] {
    const repeats = this.#repeats.splice(0, count);
    this.#before = { ...(this.#before ?? { sight: sightOf(token), first: repeats[0]!.at }), last: repeats.at(-1)!.at };
    if (repeats.some(({ wasRetried }) => wasRetried)) this.#before.first = undefined;
    return repeats;
  }

  /** For an edit that may have been made before the session saw all that it has by now. */
  limit(id: string, clock: Clock): Limit | undefined {
    if ((this.#refused.get(id) ?? this.#lists) !== this.#lists) return undefined;
    if (this.#stored && this.#hasSeenMore && clock.predates(id, this.#opened)) return { sight: this.#stored, isUnclear: true };
    if (!this.#before || !clock.predates(id, this.#before.last)) return undefined;
    const { sight, first } = this.#before;
    return { sight, isUnclear: !(first && clock.predates(id, first)) };
  }

  /** Once it has been shown another list, the caller has decided anew. */
  noteRefusal(id: string): void {
    this.#refused.set(id, this.#lists);
    if (this.#refused.size > MAX_REFUSALS) this.#refused.delete(this.#refused.keys().next().value!);
  }
}
