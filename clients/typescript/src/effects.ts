// What an edit does to an earlier one that it has seen.

import { partsOf, takes, type Change, type Part } from "./sealed.js";

export function replaces(removal: Part, part: Part): boolean {
  if (removal.item !== part.item || removal.op === "add" || removal.op === "change") return false;
  return removal.op === "remove" || (part.op !== "remove" && removal.field === part.field);
}

const isReplacedBy = (later: Change, part: Part): boolean => partsOf(later).some((removal) => replaces(removal, part));

export const decreases = (edit: Change): Part[] => partsOf(edit).filter((part) => takes(part) === "part");

/** The parts that put a quantity or a text on the list. */
export const additions = (edit: Change): Part[] => partsOf(edit).filter((part) => part.op === "set" || part.op === "put" || takes(part) === "nothing");

export function takesFrom(later: Change, earlier: Change): boolean {
  const lowered = decreases(later).map(({ item }) => item);
  return additions(earlier).some((part) => (part.op !== "put" && lowered.includes(part.item)) || isReplacedBy(later, part));
}

/** That raises the item, unless the later edit has also seen the adds beneath the decrease. */
export const undoesADecrease = (later: Change, earlier: Change): boolean => decreases(earlier).some((part) => isReplacedBy(later, part));

/** Then it need not see the earlier edit: a decrease ends with the adds beneath it. */
export const onlyUndoesADecrease = (later: Change, earlier: Change): boolean => undoesADecrease(later, earlier) && !takesFrom(later, earlier);

/** Whether it replaces what the earlier edit puts in place of something. If each had seen the other, neither would stand. */
export function overtakes(later: Change, earlier: Change): boolean {
  const replaced = partsOf(earlier).flatMap((part) => (takes(part) === "all" ? [part.item] : []));
  return additions(earlier).some((part) => replaced.includes(part.item) && isReplacedBy(later, part));
}
