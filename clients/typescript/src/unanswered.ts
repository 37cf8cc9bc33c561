// A session's edits that are prepared or have failed, and may yet count. Its later edits of their items name them.
//
// None is dropped for lack of room: a later `remove` would be answered, and leave it standing.

import { MAX_AFTER, itemsOf, takes, type Sealed } from "./sealed.js";

export interface Entry {
  edit: Sealed;
  /** Its token covers the session's answers up to this number. */
  knew: number;
  /** The cluster in which it may have taken effect. */
  doubt?: string;
  /** No new edit names it, but one that was prepared before the refusal may. */
  isRefused?: boolean;
}

export class Unanswered {
  readonly #entries = new Map<string, Entry>();
  /** The ids of each item's entries, with numbers that give their order. */
  readonly #byItem = new Map<string, Map<string, number>>();
  #added = 0;

  get(id: string): Entry | undefined {
    return this.#entries.get(id);
  }

  /** Those that a new edit must name, oldest first. */
  before(edit: Sealed): Entry[] {
    const numbers = new Map([...itemsOf(edit)].flatMap((item) => [...(this.#byItem.get(item) ?? [])]));
    const ids = [...numbers].filter(([, number]) => number < (numbers.get(edit.id) ?? Infinity)).sort(([, one], [, other]) => one - other);
    const earlier = ids.map(([id]) => this.#entries.get(id)!).filter(({ isRefused }) => !isRefused);
    // Increases give the same sum in any order.
    return earlier.length > MAX_AFTER && takes(edit) === "nothing" ? earlier.filter((entry) => takes(entry.edit) !== "nothing") : earlier;
  }

  note(entry: Entry): void {
    const known = this.#entries.get(entry.edit.id);
    if (known) {
      const doubt = entry.doubt ?? known.doubt;
      const kept = entry.isRefused ? known : { ...entry, knew: Math.max(entry.knew, known.knew) };
      this.#entries.set(entry.edit.id, { ...kept, doubt, isRefused: entry.isRefused && doubt === undefined });
    } else if (!entry.isRefused) {
      this.#add(entry);
    }
  }

  /** No new edit names it any more. */
  retire(id: string): void {
    const known = this.#entries.get(id);
    if (known) this.#entries.set(id, { ...known, isRefused: true });
  }

  pop(id: string): Entry | undefined {
    const entry = this.#entries.get(id);
    this.#entries.delete(id);
    for (const item of entry ? itemsOf(entry.edit) : []) {
      this.#byItem.get(item)?.delete(id);
      if (this.#byItem.get(item)?.size === 0) this.#byItem.delete(item);
    }
    return entry;
  }

  #add(entry: Entry): void {
    const number = ++this.#added;
    // A counter's edits have no item, and no order.
    for (const item of itemsOf(entry.edit)) {
      this.#entries.set(entry.edit.id, entry);
      this.#byItem.set(item, (this.#byItem.get(item) ?? new Map()).set(entry.edit.id, number));
    }
  }
}
