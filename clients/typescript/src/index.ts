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
export type { Credential } from "./credentials.js";
export { Refused, TrellisError, Unknown, type Code, type RefusalCode } from "./errors.js";
export type { FedReceipt, Feed, FeedOptions } from "./feed.js";
export { Session } from "./lists.js";
export { Outbox, type View } from "./outbox.js";
export type { FailedEdit } from "./queued.js";
export type { Checkout, Contents, Decided, Edit, List, Outcome, Shown, Verdict } from "./shapes.js";
export { IndexedDbStore, type Store } from "./stores.js";
export type { News } from "./watches.js";
export type { Fetch } from "./wire.js";
export type { Edited, EditOptions, OrderOptions, PrepareOptions, RemovalOptions, Sync } from "./subject.js";
