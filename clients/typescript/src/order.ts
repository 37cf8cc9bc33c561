// Keeps a session's concurrent edits of one item in the order in which they were made.
//
// Otherwise a `remove` could miss the add before it, or take the one after it. Increases commute, and so do decreases, so
// a run of either leaves together. Any other edit waits until the run before it has ended.

import { itemsOf, takes, type Sealed, type Takes } from "./sealed.js";

class Run {
  turns = 0;
  end = (): void => {};
  readonly ended = new Promise<void>((resolve) => (this.end = resolve));

  constructor(
    readonly item: string,
    readonly takes: Takes,
    readonly previousEnded?: Promise<void>,
  ) {}
}

export class Order {
  readonly #latest = new Map<string, Run>();

  /** The earlier calls have earlier deadlines, so the wait needs none. */
  async inTurn(edit: Sealed, send: () => Promise<void>): Promise<void> {
    // A prepared decrease may name one that is under way.
    const kind = takes(edit) === "part" && edit.after?.length ? "all" : takes(edit);
    const runs = Array.from(itemsOf(edit), (item) => this.#join(item, kind));
    try {
      for (const run of runs) if (run.previousEnded) await run.previousEnded;
      await send();
    } finally {
      for (const run of runs) this.#leave(run);
    }
  }

  #join(item: string, kind: Takes): Run {
    let run = this.#latest.get(item);
    if (run?.takes !== kind || kind === "all") this.#latest.set(item, (run = new Run(item, kind, run?.ended)));
    run.turns += 1;
    return run;
  }

  #leave(run: Run): void {
    run.turns -= 1;
    if (run.turns > 0) return;
    run.end();
    if (this.#latest.get(run.item) === run) this.#latest.delete(run.item);
  }
}
