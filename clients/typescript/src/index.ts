/**
 * The TypeScript client of Trellis.
 *
 * A `Client` knows the nodes. A `Session` is one shopper's view of one list: it keeps the tokens and makes the
 * ids. A call gives an answer, or throws `Refused` (it had no effect) or `Unknown` (it may have).
 *
 * @module
 */

export { Client, type ClientOptions } from "./client.js";
export { newId } from "./clock.js";
export { Counter, type CounterDecided, type CounterOutcome, type CounterShown } from "./counters.js";
export { Refused, TrellisError, Unknown, type Code, type RefusalCode } from "./errors.js";
export { Session, type Contents, type Decided, type Edit, type List, type Outcome, type Shown, type Verdict } from "./lists.js";
export type { Fetch } from "./node.js";
export type { Edited, EditOptions, OrderOptions, PrepareOptions, RemovalOptions, Sync } from "./subject.js";
