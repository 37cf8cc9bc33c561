// How a shopping list is laid out in Trellis. docs/modelling.md gives the reasons.

import type { Contents, Edit } from "trellis-client";

export const LISTS = ["basketline/weekly", "basketline/party", "basketline/garden"] as const;

export interface Item {
  /** What Trellis calls the item. It never changes, so a claim outlasts a rename. */
  key: string;
  name: string;
  note: string;
  quantity: number;
  holder?: string;
}

/** Oldest first, since keys begin with their time. It reads a receipt as well as a list. */
export function itemsOf({ items, itemFields, claims }: Contents): Item[] {
  return Array.from(items, ([key, quantity]) => {
    const fields = itemFields.get(key);
    const name = fields?.get("name") ?? fields?.get("added_as") ?? key;
    return { key, name, note: fields?.get("note") ?? "", quantity, holder: claims.get(key) };
  });
}

export const titleOf = (list: Contents): string => list.fields.get("title") ?? "";

/** Trellis compares bytes, and to it "é" as one code point and as two are different. */
export const folded = (name: string): string => name.normalize("NFKC").toLowerCase();

/**
 * An increase outlives a checkout or a removal that has not seen it, but the item's name does not. So it brings the name
 * along, in a field of its own, where it cannot undo somebody's rename.
 */
export const addItem = ({ key, name }: Pick<Item, "key" | "name">, quantity = 1): Edit[] => [
  { op: "add", item: key, quantity },
  { op: "put", item: key, field: "added_as", text: name },
];

export const takeOne = (key: string): Edit => ({ op: "change", item: key, by: -1 });
export const removeItem = (key: string): Edit => ({ op: "remove", item: key });
export const rename = (key: string, text: string): Edit => ({ op: "put", item: key, field: "name", text });
export const retitle = (text: string): Edit => ({ op: "put", field: "title", text });
export const setNote = (key: string, text: string): Edit =>
  text ? { op: "put", item: key, field: "note", text } : { op: "unset", item: key, field: "note" };
