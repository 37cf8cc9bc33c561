// The edits that a caller may make again under their ids, in any session of one client.
//
// With its session's newer token, such a repeat would take what has been added since the first call.

import { takes, type Sealed } from "./sealed.js";

export const MAX_REMEMBERED = 10_000;

export const keyOf = ({ list, counter, id }: Sealed): string => JSON.stringify([list, counter, id]);

export class FirstCopies {
  readonly #copies = new Map<string, Sealed>();
  // Oldest first. Increases are counted apart, so that they crowd out no edit that takes something.
  readonly #increases = new Set<string>();
  readonly #others = new Set<string>();
  readonly #answered = new Set<string>();

  get(repeat: Sealed): Sealed | undefined {
    return this.#copies.get(keyOf(repeat));
  }

  remember(edit: Sealed): void {
    this.#copies.set(keyOf(edit), edit);
    const keys = (takes(edit) === "nothing" ? this.#increases : this.#others).add(keyOf(edit));
    if (keys.size > MAX_REMEMBERED) this.forget(this.#copies.get(keys.values().next().value!)!);
  }

  noteAnswer(edit: Sealed): void {
    if (this.get(edit)) this.#answered.add(keyOf(edit));
  }

  isAnswered(edit: Sealed): boolean {
    return this.#answered.has(keyOf(edit));
  }

  forget(edit: Sealed): void {
    for (const keys of [this.#copies, this.#increases, this.#others, this.#answered]) keys.delete(keyOf(edit));
  }
}
