// The edits that the caller has queued or been shown, and that are still pending in an outbox.
//
// Those get their ids only when they are sent, so the session cannot name them. An edit that must take one, or that one could take, waits for it.

import { decreases } from "./effects.js";
import { Failed } from "./errors.js";
import { itemsOf, partsOf, takes, type Change } from "./sealed.js";
import { settlesWithin } from "./waiting.js";

export const stillQueued = (): Failed => new Failed("behind", "an edit of this item is still pending in the outbox; flush that first, or queue this edit too");

export const endBy = (ahead: readonly Pending[], until: number): Promise<boolean> => settlesWithin(until - performance.now(), Promise.all(ahead.map(({ ended }) => ended)));

export class Pending {
  /** Those of which it leaves something to take. */
  readonly items: ReadonlySet<string>;
  readonly #lowered: readonly string[];
  /** Once it is answered. */
  id = "";
  waiters = 0;
  hasEnded = false;
  /** Its outbox has been closed. */
  isAbandoned = false;
  /** Those that have come while a call waited for this one. */
  readonly later: Pending[] = [];
  end = (): void => {};
  readonly ended = new Promise<void>((resolve) => (this.end = resolve));

  constructor(edit: Change) {
    this.#lowered = decreases(edit).map(({ item }) => item ?? "");
    this.items = new Set(partsOf(edit).flatMap(({ op, item }) => (op === "remove" || op === "unset" ? [] : [item ?? ""])));
  }

  mustPrecede(edit: Change): boolean {
    return this.isTakenBy(edit) || this.#lowered.some((item) => itemsOf(edit).has(item));
  }

  isTakenBy(edit: Change): boolean {
    return partsOf(edit).some((part) => takes(part) !== "nothing" && this.items.has(part.item ?? ""));
  }
}

export class Backlog {
  readonly #pending = new Set<Pending>();

  add(edit: Change): Pending {
    const pending = new Pending(edit);
    for (const it of this.#pending) if (it.waiters > 0) it.later.push(pending);
    this.#pending.add(pending);
    return pending;
  }

  end(pending: Pending): void {
    this.#pending.delete(pending);
    pending.hasEnded = true;
    pending.end();
  }

  aheadOf(edit: Change): Pending[] {
    return [...this.#pending].filter((it) => it.mustPrecede(edit));
  }

  /** Begins to wait, if there is anything to wait for. The promise gives the failure, if any. */
  waitFor(ahead: readonly Pending[], edit: Change, until: number): Promise<Failed | undefined> | undefined {
    if (ahead.length === 0) return undefined;
    for (const it of ahead) it.waiters += 1;
    return endBy(ahead, until).then((haveEnded) => {
      for (const it of ahead) it.waiters -= 1;
      const isOvertaken = [...new Set(ahead.flatMap(({ later }) => later))].some((it) => !this.#pending.has(it) && !ahead.includes(it) && it.isTakenBy(edit));
      if (isOvertaken) return new Failed("behind", "another tab has sent a later edit of this item first; look at the view, and decide again");
      return haveEnded && !ahead.some(({ isAbandoned }) => isAbandoned) ? undefined : stillQueued();
    });
  }

  /** `prepare` can neither wait, nor seal a call that waits. */
  check(prepared: Change): void {
    for (const it of this.#pending) {
      if (it.mustPrecede(prepared) || (it.waiters > 0 && [...itemsOf(prepared)].some((item) => it.items.has(item)))) throw stillQueued();
    }
  }
}
