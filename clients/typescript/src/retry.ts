// Which node to try next, when to stop, and what to tell the caller then.
//
// All clients decide this alike. `clients/conformance/cases.md` in the repository is the table that they are held to.

import { Moment, plainId, type Clock } from "./clock.js";
import { Failed, Refused, Unknown, type Code } from "./errors.js";
import type { Answer, Body, Node } from "./node.js";
import {
  DECREASE_LANDS_WITHIN_MS,
  FirstCopies,
  handoverText,
  isTooOldToRepeat,
  needsOnlySeen,
  type FirstCopy,
  type Handover,
} from "./repeats.js";

export type Kind = "read" | "watch" | "edit" | "ordered";

/** No other node and no later time would give the same request another answer. */
export const FINAL = new Set<Code>([
  "invalid",
  "unauthenticated",
  "forbidden",
  "id_reused",
  "id_expired",
  "token_too_old",
  "too_large",
  "session_lost",
]);
/** Another node may well serve what one has failed with these. */
const LOCAL = new Set<Code>(["unknown", "no_majority", "behind", "no_replica", "disk_full"]);
/**
 * A browser sends a request again by itself if a connection closes before the answer, and tells nobody. So a refusal there
 * may be of a second copy. Only the `fetch` of Node.js is known not to.
 */
const RESENDS_UNSEEN = typeof navigator !== "undefined" && !/^Node\.js/.test(navigator.userAgent);
/** Whichever node got the first copy refused that too. */
const OF_EVERY_COPY = new Set<Code>(["invalid", "forbidden", "id_reused", "id_expired"]);
/** A node answers within five seconds, if only with `unknown`. */
const ATTEMPT_MS = 6000;
/** More would turn an overload into a storm of retries. */
const ATTEMPTS_WHEN_OVERLOADED = 3;
export const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 1000;

export const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** `not_found` means "not so far", so it is no more a refusal than `unknown` is. */
function leavesDoubt(code: Code): code is "unknown" | "not_found" {
  return code === "unknown" || code === "not_found";
}

/** What the caller asked for, and what its attempts have come to. */
export class Call {
  id: string;
  /** The caller gave the id, so an earlier call under it may have had an effect. */
  readonly isGiven: boolean;
  readonly made = new Moment();
  /** Of an edit. */
  first?: FirstCopy;
  /** The terms that another process gave it. They must be handed on even if it never leaves this one. */
  handedOver: Handover | undefined;
  /** Of a new `remove` or `set`: a token for all that the session and a replica had when it was made. */
  found?: string;
  /** Some attempt may have taken effect, so only an answer can settle the call. */
  inDoubt = false;
  /** Every attempt was refused, but a browser's own copy of one may not have been. It ends as early, though as `Unknown`. */
  mayHaveUnseenCopy = false;
  /** Its copies now carry `first.seen` in place of the session's token. */
  onlySeen = false;
  /** Of an edit: the session's token when it was made. */
  own = "";
  /** The edit takes something away, and `own` has grown since the session was opened, perhaps by later adds. */
  ownMayWiden = false;
  /** An edit cannot leave before this is answered, so it waits for a replica as an edit does. */
  precedesEdit = false;

  constructor(
    readonly name: string,
    readonly kind: Kind,
    readonly until: number,
    id = "",
  ) {
    const given = plainId(id);
    this.id = given ?? id;
    this.isGiven = given !== undefined;
  }

  get mayHaveLanded(): boolean {
    return this.inDoubt || this.mayHaveUnseenCopy;
  }

  get mayBeRepeat(): boolean {
    return this.mayHaveLanded || this.isGiven;
  }

  get hasEffect(): boolean {
    return this.kind === "edit" || this.kind === "ordered";
  }

  /** Whether its latest copy takes from whatever its replica has when it arrives. */
  get isUnlimitedDecrease(): boolean {
    return this.first?.takes === "part" && !this.onlySeen;
  }

  /** What to throw at the caller. */
  error(last: unknown): unknown {
    if (!(last instanceof Failed)) return last;
    // After `id_reused` the id is another request's, so this one can never have run under it.
    if (this.mayHaveLanded || (this.isGiven && last.code !== "id_reused")) {
      const terms = this.handedOver ?? this.first;
      // With no handover beside it, the next process would take `own` for the token from before the first call.
      const own = this.ownMayWiden && !terms ? "" : this.own;
      const token = [own, terms && handoverText(this.id, terms)].filter(Boolean).join(",");
      return new Unknown(this.id, last.code, last.message, token);
    }
    return new Refused(leavesDoubt(last.code) ? "no_replica" : last.code, last.message);
  }

  /** The body for its next attempt. */
  copyOf(body: Body): Body {
    const { id, first } = this;
    if (!first) return { ...body, id };
    if (this.mayBeRepeat && isTooOldToRepeat(first)) {
      throw new Failed("id_expired", "this edit is too old to be sent again, since it might count twice");
    }
    this.onlySeen ||= needsOnlySeen(first, this.mayBeRepeat);
    const token = this.onlySeen ? (first.seen ?? "") : this.found;
    const limit = token !== undefined && { only_seen: true, token };
    return { ...body, id, writer: first.writer, number: first.number, ...limit };
  }
}

export class Cluster {
  readonly firstCopies: FirstCopies;

  constructor(
    readonly nodes: readonly Node[],
    readonly clock: Clock,
    readonly deadlineMs: number,
  ) {
    this.firstCopies = new FirstCopies(clock);
  }

  begin(name: string, kind: Kind, id?: string): Call {
    return new Call(name, kind, performance.now() + this.deadlineMs, id ?? "");
  }

  /** Throws the last attempt's `Failed`, which `call.error` turns into the caller's. */
  async send<A extends Answer>(call: Call, path: string, body: Body | undefined, expected: string): Promise<A> {
    if (call.hasEffect) call.id ||= this.clock.newId(call.made.ageMs);
    const attempts = new Attempts(this, call);
    let mayLandUntil = 0;
    for (;;) {
      const copy = body && call.hasEffect ? call.copyOf(body) : body;
      const sent = performance.now();
      try {
        const answer = await attempts.node.ask<A>(path, copy, expected, attempts.timeoutMs);
        const waitMs = Math.min(mayLandUntil, call.until) - performance.now();
        if (waitMs > 0) await sleep(waitMs);
        return answer;
      } catch (failure) {
        if (failure instanceof Failed && leavesDoubt(failure.code) && call.isUnlimitedDecrease) {
          mayLandUntil = sent + DECREASE_LANDS_WITHIN_MS;
        }
        await attempts.failed(failure);
      }
    }
  }
}

/** The attempts of one call so far. */
export class Attempts {
  node: Node;
  readonly #tried = new Set<Node>();
  #count = 0;
  #hasStayed = false;
  #missesReplica = false;

  constructor(
    readonly cluster: Cluster,
    readonly call: Call,
  ) {
    this.node = this.#best(cluster.nodes);
  }

  get timeoutMs(): number {
    return Math.max(1, Math.min(ATTEMPT_MS, this.call.until - performance.now()));
  }

  /** Resolves when it is time to try `node`, or else throws the failure. */
  async failed(failure: unknown): Promise<void> {
    if (!(failure instanceof Failed)) throw failure;
    const [{ call }, { code }, hasStayed] = [this, failure, this.#hasStayed];
    this.#count += 1;
    call.inDoubt ||= leavesDoubt(code) && call.hasEffect;
    call.mayHaveUnseenCopy ||= RESENDS_UNSEEN && call.hasEffect && !OF_EVERY_COPY.has(code);
    this.#missesReplica ||= code === "no_replica";
    this.#tried.add(this.node);
    this.#hasStayed = false;
    const untried = this.cluster.nodes.filter((node) => !this.#tried.has(node));
    const doubtsClock = this.#doubtsClock(code);
    if (performance.now() >= call.until) throw failure;
    if (doubtsClock && this.#renewId()) {
      this.#beginAgain();
    } else if (doubtsClock && untried.length > 0) {
      this.node = this.#best(untried);
    } else if (FINAL.has(code) || code === "not_found") {
      throw failure;
    } else if (code === "unknown" && call.kind === "edit" && !hasStayed && !this.node.isShunned) {
      // A session that edits on both sides of a cut can read on neither, so an edit does not leave at once.
      await this.#pause(failure);
      this.#hasStayed = true;
    } else if ((LOCAL.has(code) || call.kind === "watch") && untried.length > 0) {
      this.node = this.#best(untried);
    } else if (this.#isWorthWaiting(code)) {
      await this.#pause(failure);
      this.#beginAgain();
    } else {
      throw failure;
    }
  }

  #isWorthWaiting(code: Code): boolean {
    const { kind, inDoubt, precedesEdit } = this.call;
    // Any one replica can take an edit, so it waits for one to come back.
    const isForEdit = kind === "edit" || precedesEdit;
    const awaitsReplica = isForEdit && (code === "no_replica" || code === "disk_full") && this.#missesReplica;
    const isShed = code === "overloaded" && this.#count < ATTEMPTS_WHEN_OVERLOADED;
    return code === "unknown" || inDoubt || kind === "watch" || awaitsReplica || isShed;
  }

  /** Whether the refusal may be one of the time in the id, and this node's clock the wrong one. */
  #doubtsClock(code: Code): boolean {
    if (!plainId(this.call.id)) return false;
    return (code === "invalid" && !this.cluster.clock.allAgree) || (code === "id_expired" && !this.call.isGiven);
  }

  /** Gives the call a new id, if the old one has the wrong time and is sure to have had no effect. */
  #renewId(): boolean {
    const [{ call }, { clock }] = [this, this.cluster];
    if (call.mayBeRepeat || !clock.hasMovedSince(call.id, call.made)) return false;
    call.id = clock.newId(call.made.ageMs);
    return true;
  }

  async #pause(failure: Failed): Promise<void> {
    const pause = Math.min(FIRST_PAUSE_MS * 2 ** this.#count, LONGEST_PAUSE_MS) * (0.5 + Math.random() / 2);
    if (performance.now() + pause >= this.call.until) throw failure;
    await sleep(pause);
  }

  #beginAgain(): void {
    this.#tried.clear();
    this.node = this.#best(this.cluster.nodes);
  }

  #best(nodes: readonly Node[]): Node {
    const { name } = this.call;
    return nodes.reduce((best, node) => (node.reluctance(name) < best.reluctance(name) ? node : best));
  }
}
