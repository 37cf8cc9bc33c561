// Which node to try next, when to stop, and what to tell the caller then.
//
// All clients decide this alike. `clients/conformance/cases.md` in the repository is the table that they are held to.

import { Awaited } from "./awaited.js";
import { Moment, plainId, type Clock } from "./clock.js";
import type { Credentials } from "./credentials.js";
import { Discovery, replaced } from "./discovery.js";
import { Failed, Oversize, Refused, Unknown, type Code } from "./errors.js";
import { FirstCopies } from "./first-copies.js";
import type { Node, Terms } from "./node.js";
import { isEmpty, limitedToSeen, takes, type Sealed } from "./sealed.js";
import { sleep } from "./waiting.js";
import { IS_BROWSER, type Answer, type Body } from "./wire.js";

export type Kind = "read" | "watch" | "edit" | "ordered";
export type EditCall = Call & { edit: Sealed };

/** No other node and no later time would give the same request another answer. */
export const FINAL = new Set<Code>([
  "invalid",
  "unauthenticated",
  "forbidden",
  "id_reused",
  "id_expired",
  "stale_token",
  "token_too_old",
  "too_large",
  "session_lost",
  "outcome_erased",
]);
/** Another node may well serve what one has failed with these. */
const LOCAL = new Set<Code>(["unknown", "no_majority", "behind", "no_replica", "disk_full"]);
/** A node that is out of reach says less than one that has refused so. */
const TELLING = new Set<Code>(["no_majority", "behind", "disk_full"]);
/**
 * A browser sends a request again by itself if a connection closes before the answer, and tells nobody. So a refusal there
 * may be of a second copy. Only the `fetch` of Node.js is known not to.
 */
const RESENDS_UNSEEN = IS_BROWSER;
/** Whichever node got the first copy refused that too. So it is with the `id_expired` of a majority. */
const OF_EVERY_COPY = new Set<Code>(["invalid", "forbidden", "id_reused"]);
/** A node answers within five seconds, if only with `unknown`. */
export const ATTEMPT_MS = 6000;
/** More would turn an overload into a storm of retries. */
const ATTEMPTS_WHEN_OVERLOADED = 3;
/** An edit that may need a fresh token cannot get one once it is in doubt, so it sits out a short stall. */
const UNSEEN_STAY_MS = 1000;
/** An attempt that the deadline cuts short would turn a refusal into a doubt. */
const LAST_ATTEMPT_MS = 1000;
/** A poll may outlive several credentials. One that is refused sooner than this was never good. */
const RENEWAL_MS = 1000;
export const FIRST_PAUSE_MS = 50;
const TOO_LATE_TO_REFRESH = "the deadline came before the edit could go again with a fresh token; try again";
export const LONGEST_PAUSE_MS = 1000;

/** `not_found` means "not so far", so it is no more a refusal than `unknown` is. */
function leavesDoubt(code: Code): code is "unknown" | "not_found" {
  return code === "unknown" || code === "not_found";
}

/** What a session had when an edit was called. */
export interface Start {
  token: string;
  answers: number;
  showings: number;
  hasSeen: boolean;
}

/** What the caller asked for, and what its attempts have come to. */
export class Call {
  id: string;
  /** The caller gave the id, so an earlier call under it may have had an effect. */
  readonly isGiven: boolean;
  readonly made = new Moment();
  /** The one to try first. */
  node?: Node;
  /** The cluster in which some attempt may have taken effect, so that only an answer can settle the call. */
  doubt?: string;
  /** Every attempt was refused, but a browser's own copy of one may not have been. It ends as early, though as `Unknown`. */
  mayHaveUnseenCopy = false;
  /** Of an edit: its next copy. */
  edit?: Sealed;
  /**
   * Its token tells what the caller has seen, so a repeat says `only_seen`. The repeat of an edit whose caller has seen
   * no list does not: it could be acknowledged, and yet take nothing.
   */
  hasSeen = false;
  /** Of an edit: the session's token when it was made. */
  own = "";
  /** Of an edit: in its session's order. */
  place = 0;
  /** Of an edit that may take only what its session had seen at the call. */
  start?: Start;
  /** Of an edit: it has got as far as its first attempt. */
  hasLeft = false;
  /** A prepared edit comes after it. So it keeps its id, and if it fails it may yet be sent for that one's sake. */
  isNamed = false;
  isSealed = false;
  /** Its edit has got its token. */
  isBound = false;
  /** An outbox sends it, and decides when the session has seen it. */
  isQueued = false;
  hasMetBehind = false;
  /** Of an edit: how many it waits for. */
  copies = 1;
  copiesMade?: number;
  /** Of an edit that has failed: the text by which another process can repeat it. */
  handover = "";
  /** Of a poll: until when it asks its nodes to hold the answer back. */
  waitsUntil = 0;

  constructor(
    readonly name: string,
    readonly kind: Kind,
    readonly until: number,
    id = "",
  ) {
    const given = id ? plainId(id) : undefined;
    this.id = given ?? id;
    this.isGiven = given !== undefined;
  }

  get inDoubt(): boolean {
    return this.doubt !== undefined;
  }

  get waitSecondsLeft(): number {
    return Math.max(0, Math.ceil((this.waitsUntil - performance.now()) / 1000));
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

  noteDoubt(code: Code, cluster: string): void {
    this.mayHaveUnseenCopy ||= RESENDS_UNSEEN && !OF_EVERY_COPY.has(code) && !(code === "id_expired" && this.kind === "ordered");
    if (!leavesDoubt(code)) return;
    this.doubt = cluster;
    if (this.hasSeen) this.edit &&= limitedToSeen(this.edit);
  }

  rename(id: string): void {
    this.id = id;
    this.edit &&= { ...this.edit, id };
  }

  of(edit: Sealed): EditCall {
    return Object.assign(this, { edit });
  }

  /** An earlier edit that is sent on this call's behalf, to the same node. */
  aside(edit: Sealed, doubt?: string): EditCall {
    return Object.assign(new Call(this.name, "edit", this.until, edit.id), { node: this.node, doubt }).of(edit);
  }

  /** What to throw at the caller. */
  error(last: unknown): unknown {
    if (!(last instanceof Failed)) return last;
    if (this.isQueued && this.hasMetBehind && !FINAL.has(last.code)) {
      // Its outbox can cure that, whatever the other nodes have said since.
      return new Unknown(this.id, "behind", `a node lacks earlier edits, and the last attempt got ${last.code}: ${last.message}`, "");
    }
    const hasRun = last.code === "outcome_erased" && this.kind === "ordered";
    // After `id_reused` the id is another request's, so this one can never have run under it.
    if (hasRun || this.mayHaveLanded || ((this.isGiven || this.isNamed) && last.code !== "id_reused")) {
      return new Unknown(this.id, last.code, last.message, [this.own, this.handover].filter(Boolean).join(","));
    }
    return new Refused(last.code === "unknown" ? "no_replica" : last.code, last.message);
  }

  /** The body for its next attempt. */
  copyOf(body: Body): Body {
    if (!this.hasEffect) return this.waitsUntil ? { ...body, wait_s: this.waitSecondsLeft } : body;
    return { ...body, ...this.edit, id: this.id, op: undefined, list: undefined, counter: undefined, cluster: undefined };
  }
}

export class Cluster {
  readonly firstCopies = new FirstCopies();
  readonly awaited = new Awaited();
  readonly discovery: Discovery;

  constructor(
    readonly nodes: readonly Node[],
    readonly clock: Clock,
    readonly credentials: Credentials,
    readonly deadlineMs: number,
  ) {
    this.discovery = new Discovery(nodes);
  }

  begin(name: string, kind: Kind, id?: string): Call {
    const call = new Call(name, kind, performance.now() + this.deadlineMs, id ?? "");
    if (call.hasEffect) call.id ||= this.clock.newId();
    return call;
  }

  sendEdit(call: EditCall, path: string, yieldsOn?: Code): Promise<Answer> {
    return this.send(call, `${path}/${call.edit.op}`, call.copies === 1 ? {} : { copies: call.copies }, "id", yieldsOn);
  }

  /**
   * Throws the last attempt's `Failed`, which `call.error` turns into the caller's.
   * `yieldsOn` is a refusal that the session can cure. It is thrown at once, even in doubt.
   */
  async send<A extends Answer>(call: Call, path: string, body: Body | undefined, expected: string, yieldsOn?: Code): Promise<A> {
    const attempts = new Attempts(this, call);
    for (;;) {
      const terms = await attempts.terms();
      const [{ cluster }, copy] = [terms.identity, body && call.copyOf(body)];
      if (call.doubt && call.doubt !== cluster) throw replaced();
      const node = (call.node = attempts.node);
      try {
        const answer = await node.ask<A>(path, copy, expected, terms);
        if (call.kind === "edit") node.health.noteEdit(false);
        this.discovery.hasAnswer = true;
        return answer;
      } catch (failure) {
        if (!(failure instanceof Failed)) throw failure;
        if (call.kind === "edit" && (failure.code === "unknown" || failure.code === "disk_full")) node.health.noteEdit(true);
        if (call.hasEffect && !(failure instanceof Oversize)) call.noteDoubt(failure.code, cluster);
        if (failure.isCurable(yieldsOn)) throw failure;
        // The cluster does not have format 6 yet.
        if (failure.code === "invalid" && call.edit?.await_after) call.edit = { ...call.edit, await_after: undefined };
        else await attempts.failed(failure);
      }
    }
  }
}

/** The attempts of one call so far. */
export class Attempts {
  node: Node;
  readonly #tried = new Set<Node>();
  #count = 0;
  #credential = "";
  #renewedAt = -Infinity;
  #hasStayed = false;
  #missesReplica = false;
  #redrawnAt?: Node;
  #telling?: Failed;

  constructor(
    readonly cluster: Cluster,
    readonly call: Call,
  ) {
    this.node = call.node ?? this.#best(cluster.nodes);
  }

  /** For the next attempt. */
  async terms(): Promise<Terms> {
    const [{ credentials, nodes }, { until }] = [this.cluster, this.call];
    if (!credentials.current && credentials.canRenew) await credentials.renew("", until);
    const cluster = await this.cluster.discovery.find(until, this.call.edit?.cluster);
    const identity = { cluster, credential: (this.#credential = credentials.current) };
    const hasAlternative = nodes.some((other) => other !== this.node && !other.health.isShunned);
    // Not without end, in case it is we who are cut off.
    const mayLeave = hasAlternative && this.#count < nodes.length && !this.node.health.isSilent;
    const { edit, hasSeen, isGiven, inDoubt } = this.call;
    const isBlind = edit && takes(edit) !== "nothing" && !(hasSeen || isGiven || inDoubt || edit.only_seen);
    const staysUntil = !mayLeave ? Infinity : isBlind ? performance.now() + UNSEEN_STAY_MS : 0;
    return { timeoutMs: Math.max(1, Math.min(ATTEMPT_MS + 1000 * this.call.waitSecondsLeft, until - performance.now())), deadline: until, identity, staysUntil };
  }

  /** Resolves when it is time to try `node`, or else throws the failure. */
  async failed(failure: unknown): Promise<void> {
    if (!(failure instanceof Failed)) throw failure;
    if (TELLING.has(failure.code)) this.#telling = failure;
    const saysNothing = failure.code === "no_replica" || (failure.code === "unknown" && !this.call.id);
    await this.#goOn(failure).catch((last: unknown) => Promise.reject((last === failure && saysNothing && this.#telling) || last));
  }

  async #goOn(failure: Failed): Promise<void> {
    const [{ call }, { code }, hasStayed] = [this, failure, this.#hasStayed];
    this.#count += 1;
    this.#missesReplica ||= code === "no_replica";
    call.hasMetBehind ||= code === "behind";
    this.#tried.add(this.node);
    this.#hasStayed = false;
    const untried = this.cluster.nodes.filter((node) => !this.#tried.has(node) && !node.health.isSilent);
    const doubtsClock = this.#doubtsClock(code);
    if (performance.now() >= call.until) throw code === "stale_token" && this.#followAdvice(failure) ? new Failed("no_replica", TOO_LATE_TO_REFRESH) : failure;
    if (this.#followAdvice(failure)) return;
    if (code === "unauthenticated" && this.cluster.credentials.canRenew && performance.now() > this.#renewedAt + RENEWAL_MS) {
      await this.cluster.credentials.renew(this.#credential, call.until);
      this.#renewedAt = call.waitsUntil ? performance.now() : Infinity;
    } else if (doubtsClock && !this.#redrawnAt && this.#renewId()) {
      this.#beginAgain();
    } else if (doubtsClock && untried.length > 0) {
      this.node = this.#best(untried);
    } else if (FINAL.has(code) || code === "not_found") {
      throw failure;
    } else if (code === "unknown" && call.kind === "edit" && !hasStayed && !this.node.health.isShunned) {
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

  /** Changes a new edit so that the node which has refused it will take it. Says whether it has. */
  #followAdvice({ code, token, unixMs }: Failed): boolean {
    const { call } = this;
    if (!call.edit || call.isGiven) return false;
    if (code === "stale_token" && token && call.inDoubt && !call.isNamed && isEmpty(call.edit)) {
      // A removal that has seen nothing takes nothing, wherever its copies went. So a new edit may stand in for it.
      call.rename(this.cluster.clock.newId());
      call.doubt = undefined;
    }
    if (call.inDoubt) return false;
    // The sender of a prepared edit goes on without a call that gets `stale_token`. A fresh token could then cover that edit.
    const mayBeOvertaken = call.isNamed && !call.hasSeen;
    // A browser must refresh too, or it could never remove what it had not read. Under one id the edit still counts once.
    if (code === "stale_token" && token && !call.edit.only_seen && !mayBeOvertaken) {
      call.edit = { ...call.edit, token, only_seen: true };
      return true;
    }
    if (!unixMs || call.mayHaveLanded || call.isNamed || this.#redrawnAt === this.node) return false;
    this.#redrawnAt = this.node;
    call.rename(this.cluster.clock.newIdFrom(unixMs));
    return true;
  }

  #isWorthWaiting(code: Code): boolean {
    const { kind, inDoubt } = this.call;
    // Any one replica can take an edit, so it waits for one to come back.
    const awaitsReplica = kind === "edit" && (code === "no_replica" || code === "disk_full") && this.#missesReplica;
    const isShed = code === "overloaded" && this.#count < ATTEMPTS_WHEN_OVERLOADED;
    return code === "unknown" || inDoubt || kind === "watch" || awaitsReplica || isShed;
  }

  /** Whether the refusal may be one of the time in the id, and this node's clock the wrong one. */
  #doubtsClock(code: Code): boolean {
    const [{ id, isGiven, made }, { clock }] = [this.call, this.cluster];
    if (!plainId(id)) return false;
    if (code === "invalid") return !clock.allAgree || (!isGiven && clock.hasMovedSince(id, made));
    return code === "id_expired" && !isGiven;
  }

  /** Gives the call a new id, if the old one has the wrong time and is sure to have had no effect. */
  #renewId(): boolean {
    const [{ call }, { clock }] = [this, this.cluster];
    if (call.mayBeRepeat || call.isNamed || !clock.hasMovedSince(call.id, call.made)) return false;
    call.rename(clock.newId(call.made.ageMs));
    return true;
  }

  async #pause(failure: Failed): Promise<void> {
    const pause = Math.min(FIRST_PAUSE_MS * 2 ** this.#count, LONGEST_PAUSE_MS) * (0.5 + Math.random() / 2);
    const mayBeRefused = this.call.hasEffect && !this.call.mayBeRepeat;
    const needed = mayBeRefused ? Math.min(LAST_ATTEMPT_MS, this.cluster.deadlineMs / 4) : 0;
    if (performance.now() + pause + needed >= this.call.until) throw failure;
    await sleep(pause);
  }

  #beginAgain(): void {
    this.#tried.clear();
    this.node = this.#best(this.cluster.nodes);
  }

  #best(nodes: readonly Node[]): Node {
    const { name } = this.call;
    for (const node of nodes) {
      if (!node.health.reluctance(name)) return node;
      if (node.health.isSilent) node.probe();
    }
    return nodes.reduce((best, node) => (node.health.reluctance(name) < best.health.reluctance(name) ? node : best));
  }
}
