// What can be told of a list's edit without asking a node.

import { Failed } from "./errors.js";
import { partsOf, type Change, type Sealed } from "./sealed.js";
import { MAX_REQUEST_BYTES, sizeOf } from "./wire.js";

const MAX_BATCH = 100;
const MAX_AMOUNT = 1_000_000_000;
/** The bounds of each number, and of each text's length in bytes. */
const BOUNDS: Record<string, [number, number]> = {
  item: [1, 256],
  field: [1, 256],
  writer: [1, 64],
  text: [0, 4096],
  quantity: [1, MAX_AMOUNT],
  by: [-MAX_AMOUNT, MAX_AMOUNT],
};

/** No node takes one that is not. A prepared edit must not name it: no other session would know that it need not wait. */
export function isValid(edit: Sealed): boolean {
  if (edit.counter !== undefined) return true;
  const { list, id, token, after, only_seen, writer, cluster, ...change } = edit;
  try {
    checkShape(change);
  } catch {
    return false;
  }
  const isBounded = ([name, value]: [string, unknown]) => {
    if (typeof value === "string" && /\p{Surrogate}/u.test(value)) return false;
    const [bounds, size] = [BOUNDS[name], typeof value === "string" ? sizeOf(value) : value];
    return !bounds || typeof size !== "number" || (bounds[0] <= size && size <= bounds[1]);
  };
  const parts = partsOf(change);
  const fits = parts.length >= 1 && parts.length <= MAX_BATCH && sizeOf(JSON.stringify(edit)) <= MAX_REQUEST_BYTES;
  return fits && [{ writer }, ...parts].flatMap((part) => Object.entries(part)).every(isBounded);
}

const FIELDS: Record<string, Record<string, string>> = {
  add: { quantity: "number" },
  change: { by: "number" },
  set: { quantity: "number" },
  remove: {},
  put: { field: "string", text: "string" },
  unset: { field: "string" },
};

/** An edit of the wrong shape could not be shown. What its values may be is for a node to judge. */
export function checkShape(edit: Change): void {
  if ((edit.op === "batch") !== Array.isArray(edit.edits)) throw new Failed("invalid", "only a batch has `edits`, and it must");
  for (const part of partsOf(edit)) {
    const shape: Record<string, string> = { op: "string", item: "string", ...FIELDS[part.op] };
    const given: Record<string, unknown> = { ...part, item: part.item ?? (shape.field && "") };
    const fits = Object.keys({ ...given, ...shape }).every((name) => typeof given[name] === (shape[name] ?? "undefined"));
    if (!fits || part.op === "batch") throw new Failed("invalid", `that ${part.op} lacks a field, has one too many, or has one of the wrong type`);
  }
}
