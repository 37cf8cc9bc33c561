// A list's items and fields as rows.

import { now } from "./api.js";
import { html } from "./dom.js";

const MOST_ROWS = 500;

/** An item whose claim an accepted loss has left in doubt is held by the empty name. */
export const nameOf = (holder) => holder || "Somebody unknown";

/** `controls` gives what stands after an item's name and holder. A receipt begins with what was bought. */
export function drawItems(rows, list, controls, { isReceipt } = {}) {
  const [items, claims] = [new Map(Object.entries(list.items)), new Map(Object.entries(list.claims))];
  const [fields, ends] = [list.item_fields, list.claim_ends].map((part) => new Map(Object.entries(part ?? {})));
  // A claim outlives the removal of its item, and fields show whatever its quantity is.
  const names = [...new Set([...items.keys(), ...claims.keys(), ...fields.keys()])].sort();
  const row = (name) => {
    const holder = claims.get(name);
    const marks = { class: "pill claim", "data-holder": nameOf(holder), "data-end": ends.get(name) ?? Infinity };
    const badge = claims.has(name) ? html("span", marks, `${nameOf(holder)} has it`) : undefined;
    const quantity = html("span", { class: "quantity" }, String(items.get(name) ?? "–"));
    return html("li", {}, html("span", { class: "name" }, name), badge, ...controls({ name, quantity, holder }));
  };
  const focused = rows.contains(document.activeElement) && document.activeElement.ariaLabel;
  if (isReceipt) names.sort((one, other) => items.has(other) - items.has(one));
  const own = fieldRows(list.fields, "field");
  const ofItems = names.flatMap((name) => [() => row(name), ...fieldRows(fields.get(name), "field of-item")]);
  const all = isReceipt ? [...ofItems, ...own] : [...own, ...ofItems];
  rows.replaceChildren(...all.slice(0, MOST_ROWS).map((draw) => draw()));
  if (names.length === 0) rows.append(note("Nothing on the list"));
  if (all.length > MOST_ROWS) rows.append(note(`and ${all.length - MOST_ROWS} more`));
  markEndedClaims(rows);
  [...rows.querySelectorAll("button")].find((button) => button.ariaLabel === focused)?.focus();
}

/** A node that is cut off or dead never tells of a claim's end, though somebody else may have won the item since. */
export function markEndedClaims(within) {
  for (const badge of within.querySelectorAll(".claim[data-end]")) {
    if (Number(badge.dataset.end) <= now()) badge.textContent = `${badge.dataset.holder}’s time is up`;
  }
}

/** A function that draws each row, since only the first few hundred are drawn. */
const fieldRows = (fields, kind) =>
  Object.entries(fields ?? {}).map(
    ([name, text]) =>
      () => html("li", { class: kind }, html("span", { class: "label" }, name), html("span", { class: "name", title: text }, text)),
  );

export const note = (text) => html("li", { class: "quiet" }, text);
