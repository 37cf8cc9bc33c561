// How a shopping list is laid out in Trellis. docs/modelling.md gives the reasons.

import type { Contents, Edit, List } from "trellis-client";

export const LISTS = ["basketline/weekly", "basketline/party", "basketline/garden"] as const;

/** The list keeps a spare copy of each name, in a field that begins so, since its own fields outlast checkouts. */
const SPARE = "name of ";
/** Of items that have left the list. */
const MAX_SPARES = 200;

/** An item that no shopper sees. It counts the changes of names and notes. No other key has a space. */
const REWORDINGS = "changes of names and notes";

export interface Item {
  /** What Trellis calls the item. It never changes, so a claim outlasts a rename. */
  key: string;
  name: string;
  note: string;
  quantity: number;
  /** It is empty if an accepted loss has left the claim in doubt. The item is taken, and anybody may release it. */
  holder?: string;
  /** When the claim ends, by the nodes' clocks. */
  claimEnd?: number;
}

export const nameOf = (holder: string | undefined): string => (holder === "" ? "Somebody" : (holder ?? ""));

/** Oldest first, since keys begin with their time. It reads a receipt as well as a list. */
export function itemsOf({ items, fields, itemFields, claims, claimEnds }: Contents & Partial<List>): Item[] {
  const shown = Array.from(items).filter(([key]) => key !== REWORDINGS);
  return shown.map(([key, quantity]) => {
    const own = itemFields.get(key);
    const name = own?.get("name") ?? own?.get("added_as") ?? fields.get(SPARE + key) ?? "Unnamed item";
    return { key, name, note: own?.get("note") ?? "", quantity, holder: claims.get(key), claimEnd: claimEnds?.get(key) };
  });
}

export const titleOf = (list: Contents): string => list.fields.get("title") ?? "";

/** Trellis compares bytes, and to it "é" as one code point and as two are different. */
export const folded = (name: string): string => name.normalize("NFKC").toLowerCase();

export const newItem = (key: string, name: string, quantity = 1): Edit[] => [
  { op: "add", item: key, quantity },
  ...rename(key, name),
];

export const rename = (key: string, text: string): Edit[] => [
  { op: "put", item: key, field: "name", text },
  { op: "put", field: SPARE + key, text },
];

/** A checkout's `expect` compares only quantities. So a new name or note changes one too, and cannot be bought unseen. */
export const reword = (edits: Edit[]): Edit[] => [...edits, { op: "add", item: REWORDINGS }];

/** A few at a time, oldest first, to go in a batch with a new item. */
export function dropOldSpares({ items, fields }: Contents): Edit[] {
  const unused = [...fields.keys()].filter((field) => field.startsWith(SPARE) && !items.has(field.slice(SPARE.length)));
  const tooOld = unused.slice(0, -MAX_SPARES);
  return tooOld.slice(0, 10).map((field) => ({ op: "unset", field }));
}

/** It outlives a checkout, a removal or an erase that has not seen it. So it carries no text, which would undo the erase. */
export const addOne = (key: string): Edit => ({ op: "add", item: key });
export const takeOne = (key: string): Edit => ({ op: "change", item: key, by: -1 });
export const removeItem = (key: string): Edit => ({ op: "remove", item: key });
export const retitle = (text: string): Edit => ({ op: "put", field: "title", text });
export const setNote = (key: string, text: string): Edit =>
  text ? { op: "put", item: key, field: "note", text } : { op: "unset", item: key, field: "note" };
