// What a session sends again when its edits are on the other side of a cut.
//
// Each copy says `answered`, and so gets a token in which it stands for the first. Those tokens still cover what the
// session has read, so it stays stranded if it has seen another's edit that is out of reach.

import type { Answered } from "./log.js";
import { whole } from "./parts.js";
import { isAbout, itemsOf, partsOf, takes, type Part, type Sealed } from "./sealed.js";

export function copyOf(old: Answered, answered: readonly Answered[], resent: readonly Answered[], latestToken: string): Sealed {
  const items = itemsOf(old.edit);
  const unanswered = (old.edit.after ?? []).filter((id) => answered.every(({ edit }) => edit.id !== id));
  const earlier = resent.filter((entry) => hasSeen(old, entry) && isAbout(entry.edit, items));
  const after = items.size > 0 ? [...unanswered, ...earlier.map(({ edit }) => edit.id)] : undefined;
  return { ...old.edit, after, answered: `${whole(old.token)},${latestToken}` };
}

/** Whether the session has since taken all of this edit away. A new copy could escape that removal until the heal. */
export function isReplaced(old: Answered, answered: readonly Answered[]): boolean {
  const later = answered.filter((entry) => hasSeen(entry, old)).flatMap(({ edit }) => partsOf(edit));
  return partsOf(old.edit).every((part) => later.some((removal) => replaces(removal, part)));
}

function hasSeen(later: Answered, earlier: Answered): boolean {
  return earlier.number <= later.knew || (later.edit.after ?? []).includes(earlier.edit.id);
}

function replaces(removal: Part, part: Part): boolean {
  if (removal.item !== part.item || removal.op === "add" || removal.op === "change") return false;
  return removal.op === "remove" || (part.op !== "remove" && removal.field === part.field);
}

/** Those that need not wait for an earlier one of them, and so can share a round trip. */
export function independent(entries: readonly Answered[]): Answered[] {
  const [edited, taken] = [new Set<string>(), new Set<string>()];
  return entries.filter(({ edit }) => {
    const isIncrease = takes(edit) === "nothing";
    const isFree = !isAbout(edit, isIncrease ? taken : edited);
    for (const item of itemsOf(edit)) for (const items of isIncrease ? [edited] : [edited, taken]) items.add(item);
    return isFree;
  });
}
