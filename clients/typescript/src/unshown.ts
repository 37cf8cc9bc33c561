// Whether a session has made edits of its own that its outbox's views may lack. A queued edit must take those too.

import type { Change } from "./sealed.js";

const MAX_LACKED = 1000;

export class Unshown {
  made = 0;
  #shown = 0;
  #watched = { token: "", made: 0 };
  viewed = "";
  #lacked: Change[] = [];

  /** For a new edit that was begun after the view of this list. */
  noteAnswer(edit: Change, viewed: string): void {
    if (viewed && viewed === this.viewed && this.#lacked.length < MAX_LACKED) this.#lacked.push(edit);
  }

  /** Those that the last view is sure to lack. */
  get lacked(): Change[] {
    return [...this.#lacked];
  }

  /** This list covers all the session's answers so far. */
  noteWatched(token: string): void {
    this.#watched = { token, made: this.made };
  }

  /** Says whether the view of this list may lack some. */
  noteView(token: string): boolean {
    if (token !== this.viewed) [this.viewed, this.#lacked] = [token, []];
    if (token === this.#watched.token) this.#shown = this.#watched.made;
    return this.#shown < this.made;
  }
}
