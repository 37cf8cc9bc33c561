// A process may make its stored calls again after a crash. An edit among them must not take what the session has been shown since.
//
// Only an edit under an id from before that showing can be such a replay.

import { Moment, type Clock } from "./clock.js";
import { asShown, encloses, isDivisible, sightOf } from "./parts.js";

const MAX_REFUSALS = 1000;

export class Replays {
  readonly #opened = new Moment();
  #lists = 0;
  /** The ids that got `stale_token`, each with the number of lists until then. */
  readonly #refused = new Map<string, number>();
  #repeat?: { token: string; at: Moment };

  constructor(readonly resumed: string) {}

  noteList(token: string): void {
    if (isDivisible(token) && !encloses(token)) [this.#lists, this.#repeat] = [this.#lists + 1, undefined];
  }

  noteAnswer(token: string): void {
    if (encloses(token)) this.#repeat = { token, at: new Moment() };
  }

  /** What an edit under this id has seen of the answer to an ordered operation that the caller has repeated. */
  shownByRepeat(id: string, clock: Clock): string {
    return this.#repeat && !clock.predates(id, this.#repeat.at) ? sightOf(asShown(this.#repeat.token)) : "";
  }

  /** What an earlier process's edit under this id had seen, if there may have been one and the session has seen more by now. */
  storedSight(id: string, clock: Clock): string {
    const isUnclear = this.#lists > 0 && (this.#refused.get(id) ?? this.#lists) === this.#lists && clock.predates(id, this.#opened);
    return isUnclear ? sightOf(this.resumed) : "";
  }

  /** Once it has been shown another list, the caller has decided anew. */
  noteRefusal(id: string): void {
    this.#refused.set(id, this.#lists);
    if (this.#refused.size > MAX_REFUSALS) this.#refused.delete(this.#refused.keys().next().value!);
  }
}
