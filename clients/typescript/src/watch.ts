// Following a list. A watch goes where the session's reads would go, and moves when they would.
//
// A stream covers the token that opened it, and knows nothing of what the session is told later. So its next list may
// be older than the session's own claim: it may have waited in a buffer, or come from a node that is cut off. Tokens
// cannot be compared, only found equal. A list is therefore shown only if the session has had no other token since the
// stream's last. Otherwise the stream is opened again, with the session's token.

import { Failed, type Code } from "./errors.js";
import type { Answer } from "./wire.js";
import type { Node, Terms } from "./node.js";
import { joined, whole } from "./parts.js";
import { NOTHING_SENT, type Carried, type Past } from "./past.js";
import { Attempts, FINAL, FIRST_PAUSE_MS, LONGEST_PAUSE_MS, type Call, type Cluster } from "./retry.js";
import type { Stream } from "./streams.js";
import { sleep, unlessAborted } from "./waiting.js";

/** How often a quiet watch asks whether its stream still covers the session. */
const RECHECK_MS = 200;
/** An edit's token is usually that of the list which it makes, so that list is worth waiting for. */
const CATCH_UP_MS = 50;
/** A session whose answers never pause would overtake every new stream. After this long they are made to wait. */
const MAX_OVERTAKEN_MS = 1000;

type Event = Answer & { list: unknown; unverified?: boolean };

export type Opening = (node: Node, token: string, terms: Terms) => Stream;

export class Watch<E extends Event> {
  /** Every later event of the stream covers the session's tokens up to this mark, and `#lastToken`. */
  #covers = NOTHING_SENT;
  #lastToken = "";
  #wasServed = false;
  #giveUpAt = Infinity;
  #overtakenSince = Infinity;
  #lastShown = "";
  #isOfOutbox = false;
  #also = "";

  constructor(
    readonly cluster: Cluster,
    readonly name: string,
    readonly past: Past,
    readonly toSend: (call: Call) => Promise<Carried>,
    readonly opening: Opening,
    readonly stop?: AbortSignal,
  ) {}

  /** Its failures do not reach the caller. Its lists `also` cover a token that is not the session's. */
  ofOutbox(also: string): this {
    [this.#isOfOutbox, this.#also] = [true, also];
    return this;
  }

  /** The events of one stream after another. Each must be put to `shows` or `accepts`. `onOutage` hears of each failure that it outlasts. */
  async *candidates(onOutage?: (failure: unknown) => void): AsyncGenerator<E, void> {
    while (!this.stop?.aborted) {
      const call = this.cluster.begin(this.name, "watch");
      try {
        yield* this.#followOneNode(call);
      } catch (failure) {
        if (failure instanceof Failed && failure.code === "session_lost" && !this.#also) this.past.lose(this.#covers);
        if (!this.#isOfOutbox) this.past.noteTold(failure);
        if (!this.#outlasts(failure)) throw call.error(failure);
        onOutage?.(failure);
        await sleep(LONGEST_PAUSE_MS, this.stop);
      }
    }
  }

  /** Whether to hand it to the caller. Await nothing between asking and showing, or an answer could come in between. */
  shows(event: E): boolean {
    const last = this.#lastShown;
    const isNews = this.accepts(event, true) && this.#lastShown !== last;
    if (isNews) this.past.listsGiven += 1;
    return isNews;
  }

  /** Gives it to the session, unless an answer has overtaken it. The session has seen only what its caller is given. */
  accepts(event: E, isGiven: boolean): boolean {
    const shown = JSON.stringify([event.list, event.unverified]);
    const covers = this.past.watched(this.#covers, this.#lastToken, event.token, shown !== this.#lastShown, isGiven);
    if (covers === undefined) return false;
    [this.#covers, this.#lastToken, this.#lastShown] = [covers, event.token, shown];
    this.#giveUpAt = this.#overtakenSince = Infinity;
    if (this.#isOfOutbox) this.past.unshown.noteWatched(event.token);
    return true;
  }

  isFinal(code: Code): boolean {
    // The source of credentials may be out of reach for the same reason as the nodes.
    return FINAL.has(code) && !(code === "unauthenticated" && this.cluster.credentials.canRenew);
  }

  /** Once it has shown a list, it fails only with a refusal that no node and no wait would change. */
  #outlasts(failure: unknown): boolean {
    return failure instanceof Failed && this.#lastShown !== "" && !this.isFinal(failure.code);
  }

  /** Returns once a stream that was served has ended, or has been overtaken. */
  async *#followOneNode(call: Call): AsyncGenerator<E, void> {
    const attempts = new Attempts(this.cluster, call);
    this.#wasServed = false;
    while (!this.stop?.aborted) {
      if (performance.now() - this.#overtakenSince > MAX_OVERTAKEN_MS) {
        this.#overtakenSince = Infinity;
        this.past.giveWatchATurn();
      }
      if (!this.#isOfOutbox) this.past.checkLoss();
      const { token, sent } = await this.toSend(call);
      const terms = await attempts.terms();
      [this.#covers, this.#lastToken, this.#giveUpAt] = [sent, "", Infinity];
      try {
        const events = this.opening(attempts.node, whole(joined([token, this.#also])), terms).events<E>(terms, this.#patienceMs, this.stop);
        return yield* this.#untilOvertaken(events);
      } catch (failure) {
        const mayPass = failure instanceof Failed && (!FINAL.has(failure.code) || failure.code === "unauthenticated");
        if (this.#wasServed && mayPass) return void (await sleep(FIRST_PAUSE_MS));
        await attempts.failed(failure);
      }
    }
  }

  async *#untilOvertaken(events: AsyncGenerator<E | undefined>): AsyncGenerator<E, void> {
    for await (const event of events) {
      if (event) {
        this.#wasServed = true;
        await unlessAborted(Promise.resolve(this.past.letTrialsEnd()), this.stop);
        yield event;
      }
      if (this.#patienceMs() <= 0) return;
    }
  }

  /** How long to wait for the stream's next event before looking at the session again. */
  readonly #patienceMs = (): number => {
    const now = performance.now();
    if (this.#giveUpAt === Infinity && !this.past.isCovered(this.#covers, this.#lastToken)) {
      this.#giveUpAt = now + CATCH_UP_MS;
      this.#overtakenSince = Math.min(this.#overtakenSince, now);
    }
    return Math.min(RECHECK_MS, this.#giveUpAt - now);
  };
}
