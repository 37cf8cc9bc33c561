// An edit as every copy of it is sent, and as the text that every library writes and reads alike.
//
// An edit's id, body, token and `after` fix its meaning, so any copy may go to any node at any time. Its text is `edit.`
// and then JSON in URL-safe Base64. That has no comma, and no token begins so, so it can travel as a part of one.

import { plainId } from "./clock.js";
import { Failed } from "./errors.js";
import type { Body } from "./wire.js";

export type Part = { op: string; item?: string; quantity?: number; by?: number; amount?: number; field?: string; text?: string };
export type Change = Part & { edits?: readonly Part[] };
type Terms = { id: string; token: string; after?: readonly string[]; await_after?: boolean; only_seen?: boolean; writer?: string; answered?: string };

/**
 * The body of the HTTP request, with `op` and the name of the `list` or `counter`.
 * Once it is stored, it has the id of the only `cluster` that it may go to. Some stored ones have the texts of `earlier` plain calls.
 */
export type Sealed = Readonly<Change & Terms & { list?: string; counter?: string; cluster?: string; earlier?: readonly string[] }>;

/** What an edit takes away: a decrease takes a part, and an edit that replaces what it has seen, all. */
export type Takes = "nothing" | "part" | "all";

export const MAX_AFTER = 1000;
export const PREFIX = "edit.";
const NUMBERS = ["quantity", "by", "amount", "round", "for_s"];
const OPS = ["add", "change", "set", "remove", "put", "unset", "batch"];
const CHANGE_FIELDS = ["op", "item", "quantity", "by", "amount", "field", "text", "edits"];

export function takes({ op, by = 0, edits }: Change): Takes {
  if (edits) return edits.every((part) => takes(part) === "nothing") ? "nothing" : "all";
  if (op === "change" && by < 0) return "part";
  return op === "add" || op === "change" ? "nothing" : "all";
}

export const partsOf = (edit: Change): readonly Part[] => edit.edits ?? [edit];

/** The list's own fields count as an item without a name. */
export function itemsOf(edit: Change & { counter?: string }): Set<string> {
  return new Set(edit.counter === undefined ? partsOf(edit).map(({ item }) => item ?? "") : []);
}

export function isAbout(edit: Change, items: ReadonlySet<string>): boolean {
  return partsOf(edit).some(({ item }) => items.has(item ?? ""));
}

export function limitedToSeen(edit: Sealed): Sealed {
  return takes(edit) === "nothing" ? edit : { ...edit, only_seen: true };
}

export function isSameChange(one: Change, other: Change): boolean {
  const text = (change: Change) => JSON.stringify(change, CHANGE_FIELDS);
  return text(spelledOut(JSON.parse(text(one)))) === text(spelledOut(JSON.parse(text(other))));
}

/** `await_after` is no part of its meaning, and earlier releases refuse it. */
export function toText(edit: Sealed): string {
  const bytes = Array.from(new TextEncoder().encode(JSON.stringify({ ...edit, await_after: undefined })), (byte) => String.fromCharCode(byte));
  return PREFIX + btoa(bytes.join("")).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

export function parse(text: string): Sealed | undefined {
  if (!text.startsWith(PREFIX)) return undefined;
  try {
    const binary = atob(text.slice(PREFIX.length).replaceAll("-", "+").replaceAll("_", "/"));
    const edit = JSON.parse(new TextDecoder().decode(Uint8Array.from(binary, (byte) => byte.charCodeAt(0))));
    const fitsAHeader = edit.cluster === undefined || (typeof edit.cluster === "string" && /^[\w-]*$/.test(edit.cluster));
    return fitsAHeader && OPS.includes(edit.op) && plainId(edit.id) === edit.id ? { ...edit, token: edit.token ?? "" } : undefined;
  } catch {
    return undefined;
  }
}

export function checkNumbers(fields: Body): void {
  // JSON has `null` for `NaN`, and a node would take that for an amount that is left out.
  const flawed = NUMBERS.find((name) => name in fields && !Number.isSafeInteger(fields[name]));
  if (flawed) throw new Failed("invalid", `give \`${flawed}\` as a whole number, not ${String(fields[flawed])}`);
}

/** A copy of the caller's edit, in which two that mean the same are equal. */
export function spelledOut(fields: Body): Change {
  if (!OPS.includes(fields?.op as string) || Object.keys(fields).some((name) => !CHANGE_FIELDS.includes(name))) {
    throw new Failed("invalid", 'that is no edit; write one as { op: "add", item: "milk", quantity: 2 }');
  }
  const edit: Body = { ...fields, item: fields.item ?? undefined };
  if (edit.op === "add" && "item" in fields && edit.quantity === undefined) edit.quantity = 1;
  if (edit.edits) edit.edits = Array.from(edit.edits as Body[], spelledOut);
  checkNumbers(edit);
  return edit as Change;
}

export function oneOrBatch(edit: Body | readonly Body[]): Body {
  return Array.isArray(edit) ? { op: "batch", edits: edit } : (edit as Body);
}

/** Whether it only takes away, has seen nothing, and is yet to say that it means just that. */
export const isEmpty = ({ op, token, after, only_seen }: Sealed): boolean => (op === "remove" || op === "unset") && !token && !after?.length && !only_seen;
