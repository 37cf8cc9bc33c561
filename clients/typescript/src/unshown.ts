// Whether a session has made edits of its own that its outbox's views may lack. A queued edit must take those too.

export class Unshown {
  made = 0;
  #shown = 0;
  #watched = { token: "", made: 0 };

  /** This list covers all the session's answers so far. */
  noteWatched(token: string): void {
    this.#watched = { token, made: this.made };
  }

  /** Than the last watched list is sure to have. */
  get hasMadeMore(): boolean {
    return this.#watched.made < this.made;
  }

  /** Says whether the view of this list may lack some. */
  noteView(token: string): boolean {
    if (token === this.#watched.token) this.#shown = this.#watched.made;
    return this.#shown < this.made;
  }
}
