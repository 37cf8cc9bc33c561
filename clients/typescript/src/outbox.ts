// Edits that are stored first, and sent when a node is in reach. One task sends them in order, and then follows the list.
//
// Other tabs may change the store at any time. So every decision is made inside a step of the store, and the copy in
// memory only feeds the view and wakes the task.

import { randomHex } from "./clock.js";
import { asFailure } from "./delivery.js";
import { Failed, Refused, Unknown, type RefusalCode } from "./errors.js";
import { Handover } from "./handover.js";
import { joined, sightOf } from "./parts.js";
import { Queue, looksAlike, type Entry, type FailedEdit } from "./queued.js";
import { FINAL, FIRST_PAUSE_MS, LONGEST_PAUSE_MS } from "./retry.js";
import { itemsOf, oneOrBatch, spelledOut, toText } from "./sealed.js";
import { Seen } from "./seen.js";
import type { Edit, JsonList, List } from "./shapes.js";
import { changeIfDifferent, type Store } from "./stores.js";
import type { Carrier } from "./subject.js";
import { checkShape } from "./validity.js";
import { settlesWithin, sleep, unlessAborted } from "./waiting.js";

/** An id is drawn only this soon after some answer, so that it has the nodes' time and seldom waits long. */
const CONTACT_LASTS_MS = 10_000;
/** A store tells nobody of a change. */
const REREAD_MS = 1000;

export interface View {
  /** The last list that a node showed, with the edits that were queued since. */
  list: List;
  /** The items with an edit that no node has answered yet. The empty name stands for the list's own fields. */
  pending: ReadonlySet<string>;
  /** Each stays until it is dismissed. */
  failed: readonly FailedEdit[];
  /** Why the outbox's last try to send or to follow the list failed. It goes on trying. */
  problem?: string;
}

/** A durable queue of one list's edits. Each counts once, and takes away only what the view showed when it was queued. */
export class Outbox {
  readonly #id = randomHex(8);
  readonly #name: string;
  readonly #carrier: Carrier;
  readonly #store: Store;
  readonly #closing = new AbortController();
  readonly #listeners = new Set<() => void>();
  readonly #handover: Handover;
  readonly #seen: Seen;
  /** The ids that the session may hold as unanswered. */
  readonly #tried = new Set<string>();
  #state = new Queue();
  #stored = "";
  #view?: View;
  #isViewCurrent = false;
  #problem?: string;
  #readProblem?: string;
  #contactUntil = 0;
  #storing: Promise<unknown> = Promise.resolve();

  private constructor(name: string, carrier: Carrier, store: Store) {
    [this.#name, this.#carrier, this.#store] = [name, carrier, store];
    this.#handover = new Handover(name, carrier.past, carrier.cluster.clock);
    this.#seen = new Seen(this.#handover);
  }

  /** @internal Use `Session.outbox`. */
  static async open(name: string, carrier: Carrier, store: Store): Promise<Outbox> {
    const outbox = new Outbox(name, carrier, store);
    await outbox.#update();
    outbox.#seen.resume(outbox.#state);
    void outbox.#repeat(() => (outbox.#state.pending.length > 0 ? outbox.#sendFirst() : outbox.#followUntilQueued()));
    void outbox.#repeat(() => outbox.#reread());
    return outbox;
  }

  /** Stores an edit, or a batch of them. Gives its number. */
  async queue(edit: Edit | readonly Edit[]): Promise<number> {
    try {
      const [fields, viewed] = [spelledOut(oneOrBatch(edit)), this.#seen.actedOn(this.#state, this.#carrier.past.listsGiven)];
      checkShape(fields);
      const sight = this.#handover.sightBeyond(viewed);
      const saw = this.#carrier.past.log.answers;
      const calls = sight ? this.#handover.callsAbout(fields).map(({ edit }) => edit) : [];
      const lacksCalls = this.#handover.callsSince(viewed, fields).length > 0;
      const { queued } = await this.#update((state) => state.push(fields, this.#seen.withOwn(viewed), sight, calls, lacksCalls), viewed);
      this.#handover.noteSaw(queued, saw);
      return queued;
    } catch (error) {
      throw error instanceof Failed ? new Refused(error.code as RefusalCode, error.message) : error;
    }
  }

  /** The same object until something changes. The caller's next edits take away only what it shows. */
  view(): View {
    this.#seen.noteView(this.#state, this.#carrier.past.listsGiven);
    return this.#currentView();
  }

  /** The view now, and again whenever it changes, until the outbox is closed or `signal` aborts. */
  async *watch({ signal }: { signal?: AbortSignal } = {}): AsyncGenerator<View, void> {
    let last: View | undefined;
    while ((await this.#until(() => this.#currentView() !== last, signal)) && !signal?.aborted) yield (last = this.view());
  }

  /** Waits until each edit so far is answered or has failed, so that a claim sees them. False if `signal` aborts first. */
  async flush({ signal }: { signal?: AbortSignal } = {}): Promise<boolean> {
    const reading = this.#update();
    await settlesWithin(REREAD_MS, reading);
    const state = await unlessAborted(reading, signal);
    if (!state) return false;
    const latest = state.queued;
    return this.#until(() => this.#state.pending.every(({ number }) => number > latest), signal);
  }

  /** Takes a failed edit out of the view. */
  async dismiss(number: number): Promise<void> {
    await this.#update((state) => state.dismiss(number));
  }

  /** Begins no further edit. What is queued stays in the store. */
  close(): void {
    this.#closing.abort();
    this.#handover.close();
    this.#announce();
  }

  #currentView(): View {
    if (this.#view && this.#isViewCurrent) return this.#view;
    const state = this.#state;
    const pending = new Set(state.pending.flatMap(({ edit }) => [...itemsOf(edit)]));
    const view = { list: this.#seen.toShow(state).expected(), pending, failed: state.failed, problem: this.#problem ?? this.#readProblem };
    this.#isViewCurrent = true;
    return (this.#view = this.#view && looksAlike(view, this.#view) ? this.#view : view);
  }

  async #reread(): Promise<void> {
    await sleep(REREAD_MS, this.#closing.signal);
    if (this.#closing.signal.aborted) return;
    const problem = await this.#update().then(() => undefined, describe);
    if (problem === this.#readProblem) return;
    [this.#readProblem, this.#isViewCurrent] = [problem, false];
    this.#announce();
  }

  async #repeat(step: () => Promise<void>): Promise<void> {
    while (!this.#closing.signal.aborted) {
      try {
        await step();
      } catch (error) {
        this.#noteProblem(error);
        await sleep(LONGEST_PAUSE_MS, this.#closing.signal);
      }
    }
  }

  async #sendFirst(): Promise<void> {
    const { cluster, past, join } = this.#carrier;
    if (performance.now() > this.#contactUntil) await join("", performance.now() + cluster.deadlineMs);
    if (this.#closing.signal.aborted) return;
    const state = await this.#update((state) => state.nameFirst(cluster.clock, cluster.discovery.current));
    const [entry] = state.pending;
    while (entry && this.#handover.isBehindACall(entry)) await sleep(FIRST_PAUSE_MS);
    if (!entry || this.#closing.signal.aborted) return;
    try {
      await this.#deliver(state, entry);
    } catch (error) {
      if (!(error instanceof Unknown)) throw error;
      return this.#noteFailure(entry, new Failed(error.last, error.reason));
    }
    this.#contactUntil = performance.now() + CONTACT_LASTS_MS;
    const [token, session] = [past.log.answerTo(entry.id), joined([this.#handover.forgotten(this.#state), past.token])];
    this.#report(undefined);
    await this.#update((state) => state.noteAnswer(entry.id, token, session));
  }

  async #deliver(state: Queue, entry: Entry): Promise<void> {
    const send = (entry: Entry, namesMore = false) => {
      const edit = state.sealed(this.#name, entry);
      // Else its answer would need what the session has forgotten.
      const token = this.#handover.forgotten(state) ? sightOf(edit.token) : edit.token;
      return this.#carrier.send(toText({ ...edit, token, after: namesMore ? this.#handover.afterOf(entry, edit) : edit.after })).finally(() => this.#tried.add(entry.id));
    };
    try {
      // Only the first try names more, so that a decrease which no node takes cannot jam the queue.
      await send(entry, true);
    } catch (error) {
      if (!(error instanceof Unknown && error.last === "behind")) throw error;
      // An earlier page may have sent those to a node that is now out of reach.
      for (const earlier of state.neededBy(entry)) await send(earlier).catch(() => {});
      await send(entry);
    }
  }

  async #noteFailure(entry: Entry, failure: Failed): Promise<void> {
    const [{ id }, { code, message }] = [entry, failure];
    const { current } = this.#carrier.cluster.discovery;
    if (code === "session_lost" && this.#state.canStartAfresh(entry, current)) await this.#update((state) => state.startAfresh(id, current));
    // A new credential cures the other.
    else if (FINAL.has(code) && code !== "unauthenticated") await this.#update((state) => state.noteFailure(id, code, message));
    else throw failure;
  }

  async #followUntilQueued(): Promise<void> {
    const [{ writer, queued }, following] = [this.#state, new AbortController()];
    const hasNews = () => this.#state.writer !== writer || this.#state.queued !== queued || this.#state.pending.length > 0;
    await Promise.race([this.#until(hasNews, following.signal), this.#follow(following.signal)]).finally(() => following.abort());
  }

  async #follow(stop: AbortSignal): Promise<void> {
    const isReplaced = await this.#checkCluster();
    await this.#fold(stop).catch(asFailure);
    const forgotten = this.#handover.forgotten(this.#state);
    await this.#showEachList(forgotten, stop).catch((error: unknown) => {
      const code = error instanceof Refused || error instanceof Failed ? error.code : undefined;
      // A cluster with another secret cannot tell the old one's tokens from forged ones.
      const isForeign = isReplaced && code === "invalid";
      if (forgotten && (isForeign || code === "session_lost")) this.#handover.dropForgotten();
      else if (isForeign) this.#carrier.past.lose();
      throw error;
    });
  }

  /** No node can show a newer list while it has an edit that is out of reach, and the entries would fill the outbox. */
  async #fold(stop: AbortSignal): Promise<void> {
    for (let due = this.#state.toFold(); due && !stop.aborted; due = this.#state.toFold()) {
      const { tokens } = due;
      const join = await this.#carrier.join(tokens, performance.now() + this.#carrier.cluster.deadlineMs);
      if (!stop.aborted) await this.#update((state) => state.fold(tokens, join));
    }
  }

  async #showEachList(forgotten: string, stop: AbortSignal): Promise<void> {
    const also = forgotten && (await this.#carrier.join(forgotten, performance.now() + this.#carrier.cluster.deadlineMs));
    if (stop.aborted) return;
    const watch = this.#carrier.follow<{ list: JsonList; token: string }>(stop).ofOutbox(also);
    for await (const event of watch.candidates((failure) => stop.aborted || this.#noteProblem(failure))) {
      if (stop.aborted || this.#handover.forgotten(this.#state) !== forgotten) return;
      // Also a list that looks the same: an edit under the older token would not take what the view shows.
      if (watch.accepts(event, false)) {
        const [covered, { current }] = [this.#state, this.#carrier.cluster.discovery];
        const state = await this.#update((state) => state.show(event, covered, current));
        this.#carrier.past.noteStored(event.token, state.session);
        if (state.token !== event.token || state.entries.length > 0) return this.#report(undefined);
        if (forgotten) {
          this.#handover.dropForgotten();
          return this.#report(undefined);
        }
      }
      this.#report(undefined);
    }
  }

  /** It takes another cluster's list only once that has replaced its own. Says whether one has. */
  async #checkCluster(): Promise<boolean> {
    const [{ cluster, join }, own] = [this.#carrier, this.#state.cluster.id];
    if (!own || own === cluster.discovery.current.id) return false;
    await join("", performance.now() + cluster.deadlineMs);
    try {
      await cluster.discovery.find(performance.now() + cluster.deadlineMs, own);
      return false;
    } catch (failure) {
      if ((failure as Failed).code !== "session_lost") throw failure;
      return true;
    }
  }

  /** Gives the new state. Changes are made in the order of the calls. `viewed` is given with one that queues an edit. */
  #update(change?: (state: Queue) => void, viewed?: Queue): Promise<Queue> {
    const updating = this.#storing.then(() => this.#storeAndTake(change, viewed));
    this.#storing = updating.catch(() => {});
    return updating;
  }

  async #storeAndTake(change?: (state: Queue) => void, viewed?: Queue): Promise<Queue> {
    let found = "";
    let edits: string[] | undefined;
    const stored = await changeIfDifferent(this.#store, this.#name, (text) => {
      found = this.#state.session;
      if (text === this.#stored && !change) return text;
      const state = Queue.parse(text);
      [found, edits] = [state.session, state.answeredSince(this.#state)];
      if (this.#stored && state.writer !== this.#state.writer) state.followOn(this.#state);
      state.noteReader(this.#id, this.#state);
      const { token } = state;
      change?.(state);
      if (state.token !== token) state.reader = this.#id;
      if (state.session !== found && this.#carrier.past.mayHaveEdited) state.mixed += 1;
      return JSON.stringify(state);
    });
    const isFound = found && found !== this.#state.session;
    const forgotten = this.#handover.forgotten(this.#state);
    if (stored !== this.#stored) {
      [this.#state, this.#stored, this.#isViewCurrent] = [Queue.parse(stored), stored, false];
      if (viewed) this.#seen.noteQueued(this.#state, viewed);
      this.#seen.noteState(this.#state);
      this.#announce();
    }
    if (isFound) this.#handover.noteFound(found, edits, forgotten);
    this.#releaseSettled();
    return this.#state;
  }

  /** Else the session's next edit of the item would send an edit that the view reports as failed. */
  #releaseSettled(): void {
    for (const id of this.#tried) {
      if (this.#state.pending.some((entry) => entry.id === id) || this.#carrier.past.knownQueued.has(id)) continue;
      this.#tried.delete(id);
      this.#carrier.past.log.unanswered.retire(id);
    }
  }

  /** False if the outbox is closed, or `stop` aborts, before the condition holds. */
  #until(condition: () => boolean, stop?: AbortSignal): Promise<boolean> {
    return new Promise((resolve) => {
      const look = () => {
        if (!condition() && !stop?.aborted && !this.#closing.signal.aborted) return;
        this.#listeners.delete(look);
        stop?.removeEventListener("abort", look);
        resolve(condition());
      };
      this.#listeners.add(look);
      stop?.addEventListener("abort", look);
      look();
    });
  }

  #noteProblem(error: unknown): void {
    this.#contactUntil = 0;
    this.#report(describe(error));
  }

  #report(problem: string | undefined): void {
    if (problem === this.#problem) return;
    [this.#problem, this.#isViewCurrent] = [problem, false];
    this.#announce();
  }

  #announce(): void {
    for (const look of this.#listeners) look();
  }
}

function describe(error: unknown): string {
  return error instanceof Failed ? `${error.code}: ${error.message}` : String((error as Error)?.message ?? error);
}
