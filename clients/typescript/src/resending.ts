// What a session sends again when its edits are on the other side of a cut.
//
// Each copy says `answered`, and so gets a token in which it stands for the first. Those tokens still cover what the
// session has read, so it stays stranded if it has seen another's edit that is out of reach.

import { replaces } from "./effects.js";
import type { Answered } from "./log.js";
import { asForeign, editOf, isForeign, joined, needsOf, seesNothing, whole } from "./parts.js";
import { MAX_AFTER, isAbout, itemsOf, partsOf, takes, type Part, type Sealed } from "./sealed.js";
import type { Entry } from "./unanswered.js";

export const MAX_TOGETHER = 256;

export class ByItem {
  readonly #entries = new Map<string, Answered[]>();

  constructor(entries: readonly Answered[]) {
    for (const entry of entries) this.add(entry);
  }

  add(entry: Answered): void {
    for (const item of itemsOf(entry.edit)) this.of(item).push(entry);
  }

  of(item: string): Answered[] {
    if (!this.#entries.has(item)) this.#entries.set(item, []);
    return this.#entries.get(item)!;
  }
}

export function copyOf(old: Answered, resent: ByItem, latestToken: string): Sealed {
  const items = [...itemsOf(old.edit)];
  // Its token may not cover those that it names, whether or not they are sent again.
  const named = new Set(old.edit.after);
  const earlier = [...new Set(items.flatMap((item) => resent.of(item)))].filter((entry) => !named.has(entry.edit.id) && hasSeen(old, entry));
  const latest = earlier.sort((one, other) => other.number - one.number).slice(0, MAX_AFTER - named.size);
  const after = items.length > 0 ? [...named, ...latest.reverse().map(({ edit }) => edit.id)] : undefined;
  return { ...old.edit, after, answered: `${whole(old.token)},${latestToken}` };
}

/** The session sees as much of it as of the first answer. */
export function tokenOfCopy(old: Answered, answer: string): string {
  const needs = isForeign(old.token) ? asForeign(answer) : needsOf(answer);
  return seesNothing(old.token) ? joined([needs, old.seenAt ? editOf(answer) : ""]) : answer;
}

/**
 * Whether the session has since taken all of this increase away. A new copy could escape that removal until the heal.
 * Any other edit may have taken what the later one has not seen.
 */
export function isReplaced(old: Answered, removals: ByItem): boolean {
  const takesAway = (later: Answered, part: Part) => hasSeen(later, old) && partsOf(later.edit).some((removal) => replaces(removal, part));
  return takes(old.edit) === "nothing" && partsOf(old.edit).every((part) => removals.of(part.item ?? "").some((later) => takesAway(later, part)));
}

/** All but the replaced ones. A node wants those that a new copy or an unanswered edit names, so they are resent too. Their removal then names them. */
export function needed(answered: readonly Answered[], removals: ByItem, unanswered: readonly Entry[]): Answered[] {
  const ids = new Set(unanswered.flatMap(({ edit }) => edit.after ?? []));
  for (const entry of [...answered].reverse()) {
    if (ids.has(entry.edit.id) || !isReplaced(entry, removals)) for (const id of [entry.edit.id, ...(entry.edit.after ?? [])]) ids.add(id);
  }
  return answered.filter(({ edit }) => ids.has(edit.id));
}

function hasSeen(later: Answered, earlier: Answered): boolean {
  // A long run of queued increases need not name each other.
  const saw = later.saw && [later, earlier].some(({ edit }) => takes(edit) !== "nothing") ? later.saw : 0;
  return (earlier.seenAt ?? Infinity) <= Math.max(later.knew, saw) || (later.edit.after ?? []).includes(earlier.edit.id);
}

/** Takes those that need not wait for an earlier one of them, and so can share a round trip. */
export function takeIndependent(entries: Answered[]): Answered[] {
  const [edited, taken, found, waiting] = [new Set<string>(), new Set<string>(), [] as Answered[], [] as Answered[]];
  for (const entry of entries.splice(0, MAX_TOGETHER)) {
    const isIncrease = takes(entry.edit) === "nothing";
    (isAbout(entry.edit, isIncrease ? taken : edited) ? waiting : found).push(entry);
    for (const item of itemsOf(entry.edit)) for (const items of isIncrease ? [edited] : [edited, taken]) items.add(item);
  }
  entries.unshift(...waiting);
  return found;
}
