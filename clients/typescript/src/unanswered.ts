// A session's edits that are prepared or have failed, and may yet count. Its later edits of their items name them.
//
// None is dropped for lack of room: a later `remove` would be answered, and leave it standing.

import { onlyUndoesADecrease } from "./effects.js";
import { MAX_AFTER, itemsOf, takes, type Sealed } from "./sealed.js";

export interface Entry {
  edit: Sealed;
  place: number;
  /** Its token covers the session's answers up to this number. */
  knew: number;
  /** The cluster in which it may have taken effect. */
  doubt?: string;
  /** No new edit names it, but one that was prepared before the refusal, or by another session, may. */
  isRefused?: boolean;
}

export class Unanswered {
  /** The ids of those that a later text carries: plain calls, and texts that can get `stale_token`. */
  readonly unstored = new Set<string>();
  /** The ids of those that another session has sealed, with a token that may have seen more than this one. */
  readonly foreign = new Set<string>();
  readonly #entries = new Map<string, Entry>();
  /** The ids of each item's entries, with their places. */
  readonly #byItem = new Map<string, Map<string, number>>();
  #lastPlace = 0;

  /** An edit gets its place in the session's order when it is called or prepared. */
  nextPlace(): number {
    return ++this.#lastPlace;
  }

  get(id: string): Entry | undefined {
    return this.#entries.get(id);
  }

  get standing(): Entry[] {
    return [...this.#entries.values()].filter(({ isRefused }) => !isRefused);
  }

  /** Those that a new edit must name, oldest first. */
  before(edit: Sealed, place: number): Entry[] {
    const places = new Map([...itemsOf(edit)].flatMap((item) => [...(this.#byItem.get(item) ?? [])]));
    const own = Math.min(place, places.get(edit.id) ?? place);
    const ids = [...places].filter(([, other]) => other < own).sort(([, one], [, other]) => one - other);
    const isNamed = (it: Entry) => !it.isRefused && !(this.foreign.has(it.edit.id) && onlyUndoesADecrease(edit, it.edit));
    const earlier = ids.map(([id]) => this.#entries.get(id)!).filter(isNamed);
    // Increases give the same sum in any order.
    return earlier.length > MAX_AFTER && takes(edit) === "nothing" ? earlier.filter((entry) => takes(entry.edit) !== "nothing") : earlier;
  }

  note(entry: Entry): void {
    const known = this.#entries.get(entry.edit.id);
    if (known) {
      const doubt = entry.doubt ?? known.doubt;
      const kept = entry.isRefused ? known : { ...entry, knew: Math.max(entry.knew, known.knew) };
      this.#entries.set(entry.edit.id, { ...kept, place: known.place, doubt, isRefused: entry.isRefused && doubt === undefined });
    } else {
      this.#add(entry);
    }
  }

  /** Takes the `after` of a copy that names more. */
  amend({ id, after }: Sealed): void {
    const known = this.#entries.get(id);
    if (known) this.#entries.set(id, { ...known, edit: { ...known.edit, after } });
  }

  /** No new edit names it any more. */
  retire(id: string): void {
    const known = this.#entries.get(id);
    if (known) this.#entries.set(id, { ...known, isRefused: true });
  }

  pop(id: string): Entry | undefined {
    const entry = this.#entries.get(id);
    this.#entries.delete(id);
    this.unstored.delete(id);
    this.foreign.delete(id);
    for (const item of entry ? itemsOf(entry.edit) : []) {
      this.#byItem.get(item)?.delete(id);
      if (this.#byItem.get(item)?.size === 0) this.#byItem.delete(item);
    }
    return entry;
  }

  clear(): void {
    this.#entries.clear();
    this.unstored.clear();
    this.foreign.clear();
    this.#byItem.clear();
  }

  #add(entry: Entry): void {
    // A counter's edits have no item, and no order.
    for (const item of itemsOf(entry.edit)) {
      this.#entries.set(entry.edit.id, entry);
      this.#byItem.set(item, (this.#byItem.get(item) ?? new Map()).set(entry.edit.id, entry.place));
    }
  }
}
