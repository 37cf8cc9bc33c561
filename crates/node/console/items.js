// A list's items as rows.

import { html } from "./dom.js";

const MOST_ROWS = 500;

/** `controls` gives what stands after an item's name and holder. */
export function drawItems(rows, list, controls) {
  const [items, claims] = [new Map(Object.entries(list.items)), new Map(Object.entries(list.claims))];
  // A claim outlives the removal of its item.
  const names = [...new Set([...items.keys(), ...claims.keys()])].sort();
  const row = (name) => {
    const holder = claims.get(name);
    const badge = holder && html("span", { class: "pill claim" }, `${holder} has it`);
    const quantity = html("span", { class: "quantity" }, String(items.get(name) ?? "–"));
    return html("li", {}, html("span", { class: "name" }, name), badge, ...controls({ name, quantity, holder }));
  };
  const focused = rows.contains(document.activeElement) && document.activeElement.ariaLabel;
  rows.replaceChildren(...names.slice(0, MOST_ROWS).map(row));
  if (names.length === 0) rows.append(note("Nothing on the list"));
  if (names.length > MOST_ROWS) rows.append(note(`and ${names.length - MOST_ROWS} more`));
  [...rows.querySelectorAll("button")].find((button) => button.ariaLabel === focused)?.focus();
}

export const note = (text) => html("li", { class: "quiet" }, text);
