// The streams of many lists, carried by one request to each node.
//
// A request cannot be added to. So a list that opens a stream makes the request anew, with the latest token of every other.

import { Failed } from "./errors.js";
import type { Node, Terms } from "./node.js";
import { ATTEMPT_MS } from "./retry.js";
import { sleep } from "./waiting.js";
import { believed, type Answer, type Identity } from "./wire.js";

/** Streams that open within this time do so in one request. */
const GATHER_MS = 10;
/** A new request brings every list again. It must have time for that before it gives way to the next. */
const GATHER_MS_PER_LIST = 1;
/** The shares look after their own time, so a quiet request need not wake. */
const QUIET_MS = 60_000;

/** One list's events. Only the latest is kept for a slow caller. */
interface Share {
  name: string;
  token: string;
  event?: Answer;
  failure?: unknown;
  waking?: AbortController;
}

export class SharedStream {
  readonly #shares = new Set<Share>();
  #identity: Identity = { cluster: "", credential: "" };
  #gathering?: ReturnType<typeof setTimeout>;
  #reading?: AbortController;

  /** It ends when `stop` says so, and so do all its shares. */
  constructor(
    readonly node: Node,
    readonly stop: AbortSignal,
  ) {
    stop.addEventListener("abort", () => {
      this.#reading?.abort();
      for (const share of this.#shares) this.#leave(share);
    });
  }

  /** As `Node.events`. */
  async *events<A extends Answer>(name: string, token: string, terms: Terms, patienceMs: () => number): AsyncGenerator<A | undefined> {
    const share: Share = { name, token };
    this.#shares.add(share);
    this.#identity = terms.identity;
    this.#gathering ??= setTimeout(() => void this.#reopen(), GATHER_MS + GATHER_MS_PER_LIST * this.#shares.size);
    try {
      while (!this.stop.aborted) {
        if (!share.event && !share.failure) await sleep(patienceMs(), (share.waking = new AbortController()).signal);
        const { event, failure } = share;
        share.event = undefined;
        if (!event && failure) throw failure;
        if (!event && terms.staysUntil <= performance.now() && this.node.health.isSilent) throw this.node.unanswered("it answers no ping");
        yield event as A | undefined;
      }
    } finally {
      this.#leave(share);
    }
  }

  #leave(share: Share, failure?: unknown): void {
    share.failure ??= failure;
    share.waking?.abort();
    this.#shares.delete(share);
    if (this.#shares.size === 0) this.#reading?.abort();
  }

  /** A share that joins later gets nothing from this request, whose events do not cover its token. */
  async #reopen(): Promise<void> {
    this.#gathering = undefined;
    this.#reading?.abort();
    if (this.#shares.size === 0 || this.stop.aborted) return;
    const { signal } = (this.#reading = new AbortController());
    const shares = new Map(Array.from(this.#shares, (share) => [share.name, share]));
    const body = JSON.stringify({ lists: Array.from(this.#shares, ({ name, token }) => ({ list: name, token })) });
    const terms = { timeoutMs: ATTEMPT_MS, identity: this.#identity, staysUntil: Infinity };
    try {
      for await (const told of this.node.stream("/v1/watch", body, terms, () => QUIET_MS, signal)) {
        if (signal.aborted) return;
        if (!told || !Array.isArray(told.data)) continue;
        const [share, event] = [shares.get(told.data[0]), believed(told.data[1], "list", told.isLabelled)];
        if (!share) continue;
        if (event instanceof Failed) this.#leave(share, event);
        else Object.assign(share, { event, token: event.token }).waking?.abort();
      }
    } catch (failure) {
      for (const share of shares.values()) this.#leave(share, failure);
    }
  }
}
