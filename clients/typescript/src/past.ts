// What a session has been told, and how each request gets its share of that.
//
// Tokens are opaque, but an answer's token covers all that were sent with the request. So an answer replaces exactly
// those, and the tokens of concurrent answers stay beside it. Each token has a mark, which rises, and a request
// remembers the highest that it carried.

import { Backlog } from "./backlog.js";
import { Failed } from "./errors.js";
import { additions, decreases } from "./effects.js";
import { Log } from "./log.js";
import { Order } from "./order.js";
import { asForeign, editOf, encloses, needsNothing, needsOf, seesNothing, whole } from "./parts.js";
import { Replays, type Repeat } from "./replays.js";
import type { EditCall, Start } from "./retry.js";
import type { Entry } from "./unanswered.js";
import { Unshown } from "./unshown.js";
import { settlesWithin } from "./waiting.js";

export const NOTHING_SENT = 0;
/**
 * Every concurrent answer leaves a token, and every later request would carry them all. Beyond this many, a node is
 * first asked to make one of them.
 */
export const MAX_TOKENS_SENT = 32;
/** So it is beyond this length, since proxies commonly refuse a URL of over 8 KiB. A busy list's tokens are long. */
const MAX_CHARACTERS_SENT = 6000;
/** These stay well under the limit of a request. */
export const MAX_TOKENS_JOINED = 256;
const MAX_CHARACTERS_HELD = 256 << 10;
const MAX_WATCH_TURN_MS = 1000;
/** A node answers within this time. */
const MAX_TRIAL_MS = 5000;

/** Whether a request may carry them as they are. */
export const areShort = (tokens: ReadonlySet<string> | ReadonlyMap<string, number>): boolean =>
  tokens.size <= 1 || (tokens.size <= MAX_TOKENS_SENT && [...tokens.keys()].join().length <= MAX_CHARACTERS_SENT);

/** The text for a request, and the mark up to which it covers. */
export interface Carried {
  token: string;
  sent: number;
}

export class Past {
  readonly log: Log;
  readonly order = new Order();
  /** The calls of edits that have not ended. */
  readonly underWay = new Set<EditCall>();
  /** The ids of an outbox's edits that the caller has queued or been shown. The session sees no others that it sends. */
  readonly knownQueued = new Set<string>();
  readonly backlog = new Backlog();
  readonly unshown = new Unshown();
  /** The tokens that it has dropped, as for its outbox's watch, until a call has failed for that. */
  untoldLoss = "";
  replays: Replays;
  /** Besides what an outbox has queued. */
  mayHaveEdited: boolean;
  /** The caller has been shown a list, or has given a token. */
  hasSeen: boolean;
  /** How many lists the caller has got from the session, rather than from an outbox. */
  listsGiven = 0;
  /** By the caller's wish. */
  timesForgotten = 0;
  /** How often it may have come to see more than its own edits. */
  showings = 0;
  /** A request with an earlier mark has needed the copies that a rescue has since replaced. */
  rescuedAt = NOTHING_SENT;
  /** How many calls of edits have had their turn, and not ended. */
  editsOut = 0;
  rescuing?: Promise<void>;
  readonly #trials = new Set<Promise<unknown>>();
  #lastText = { mark: NOTHING_SENT, count: 0, token: "" };
  /** In the order of the marks. */
  #marks = new Map<string, number>();
  #mark = NOTHING_SENT;
  #lastLength = 0;
  /** The answered edits that later ones must name until a list shows them, with the marks of their answers. */
  readonly #toName = new Map<string, number>();
  #joining?: Promise<Carried>;
  #watchTurn?: { ended: Promise<void>; end: () => void };

  constructor(resumed: string) {
    for (const token of resumed.split(",").filter(Boolean)) this.#take(NOTHING_SENT, token, false);
    this.hasSeen = this.mayHaveEdited = resumed !== "";
    this.log = new Log(resumed);
    this.replays = new Replays(resumed);
  }

  get token(): string {
    return [...this.#marks.keys()].join(",");
  }

  start(): Start {
    // The calls of a burst share one text, which may be long.
    const [mark, count] = [this.#mark, this.#marks.size];
    if (this.#lastText.mark !== mark || this.#lastText.count !== count) this.#lastText = { mark, count, token: this.token };
    return { token: this.#lastText.token, answers: this.log.answers, showings: this.showings, hasSeen: this.hasSeen };
  }

  /** Takes a token that needs nothing, in place of others of that kind. */
  see(token: string, covered: readonly string[] = []): void {
    if (!needsNothing(token)) return;
    for (const old of covered.filter(needsNothing)) this.#marks.delete(old);
    this.#take(NOTHING_SENT, token, false);
  }

  noteList(token: string): void {
    this.hasSeen = true;
    this.#seeAll(this.replays.noteList(token));
  }

  seeRepeats(count: number): void {
    if (count > 0) this.#seeAll(this.replays.release(count, this.token));
  }

  /** Whether its tokens would take much of a request. */
  get isCrowded(): boolean {
    return this.#marks.size * this.#lastLength > MAX_CHARACTERS_HELD;
  }

  knowsOf(call: EditCall): boolean {
    return !call.isQueued || this.knownQueued.has(call.id);
  }

  /** Drops the tokens up to a mark, which no node will ever honour again. Those that have come since are good. */
  lose(sent = this.#mark): void {
    const [held, { token }] = [this.#marks.size, this];
    drop(this.#marks, sent);
    if (this.#marks.size === held) return;
    this.untoldLoss = token;
    [this.hasSeen, this.replays] = [false, new Replays("")];
    this.log.clear();
  }

  checkLoss(): void {
    if (this.untoldLoss) throw new Failed("session_lost", "no replica has all that this session had made or seen, so it starts afresh; read the list");
  }

  noteTold(failure: unknown): void {
    if (failure instanceof Failed && failure.code === "session_lost") this.untoldLoss = "";
  }

  /** A short text that covers all the answers so far. `join` asks a node for one token in place of many. */
  async toSend(join: (many: Carried) => Promise<string>): Promise<Carried> {
    const needed = this.#mark;
    if (areShort(this.#marks)) return { token: this.token, sent: needed };
    for (;;) {
      this.#joining ??= this.#joinAll(join).finally(() => (this.#joining = undefined));
      const joined = await this.#joining;
      if (joined.sent >= needed) return joined;
    }
  }

  /** Takes the token of an answer that is about to be handed to the caller. */
  async answered(sent: number, token: string, showsList: boolean, wasRetried = false, isTrial = false): Promise<void> {
    if (this.#watchTurn) await this.#watchTurn.ended;
    this.#take(sent, token, showsList && !encloses(token));
    if (isTrial && sent >= this.rescuedAt) this.rescuedAt = this.#mark;
    if (showsList) this.listsGiven += 1;
    this.replays.noteAnswer(token, showsList, wasRetried);
    this.seeRepeats(this.replays.excessRepeats);
  }

  /** The same for an edit. Whoever finds it in the token finds it in the log, and the other way round. */
  async editAnswered(sent: number, answer: string, entry: Entry, isForeign: boolean, isAside = false): Promise<void> {
    if (this.#watchTurn) await this.#watchTurn.ended;
    this.mayHaveEdited ||= !seesNothing(answer);
    // The caller has not been shown what a foreign edit's token has seen, such as the adds beneath a decrease.
    const [{ edit }, token] = [entry, isForeign ? asForeign(answer) : answer];
    const isSeen = isForeign && decreases(edit).length === 0;
    const mustBeNamed = isForeign && !isSeen && seesNothing(token) && additions(edit).length > 0;
    // A token of format 4 takes the preparer's edits for the session's, though a rescue cannot send them.
    const kept = isForeign && !seesNothing(token) ? edit.token : "";
    if (mustBeNamed) this.log.noteUnanswered(entry);
    this.log.noteAnswer(entry, token, isAside || mustBeNamed, kept);
    this.#hold(isForeign ? NOTHING_SENT : sent, token);
    if (mustBeNamed) this.#toName.set(edit.id, this.#mark);
    if (isSeen || this.knownQueued.has(edit.id)) {
      this.see(editOf(token));
      this.log.noteSeen(edit.id);
    }
  }

  need(tokens: string): void {
    for (const token of tokens.split(",")) this.#take(NOTHING_SENT, token, false);
  }

  /** For a stranded call, from its rescue on. Its answer would move the session to the majority. */
  trial<A>(call: Promise<A>): Promise<A> {
    this.#trials.add(call);
    return call.finally(() => this.#trials.delete(call));
  }

  /** An answer that needs the old copies must not come just then. With both, the session could read on neither side. */
  letTrialsEnd(ms = MAX_TRIAL_MS): Promise<unknown> | undefined {
    return this.#trials.size > 0 ? settlesWithin(ms, Promise.allSettled(this.#trials)) : undefined;
  }

  /** Whether a stream that covers the mark `sent`, and these tokens, covers every answer so far. */
  isCovered(sent: number, ...tokens: string[]): boolean {
    for (const [token, mark] of this.#marks) if (mark > sent && !tokens.includes(whole(token)) && !needsNothing(token)) return false;
    return true;
  }

  /** Takes the token of such a stream's next list, unless that may be older than an answer. Gives the new mark. */
  watched(sent: number, last: string, token: string, showsList: boolean, isGiven: boolean): number | undefined {
    if (!this.isCovered(sent, last, token)) return undefined;
    if (isGiven || needsOf(token) === token) this.#take(this.#mark, token, showsList && isGiven);
    else this.#take(NOTHING_SENT, needsOf(token), false);
    // Not at once, or an answer that was held back could reach its caller before this list does.
    if (this.#watchTurn) setTimeout(this.#watchTurn.end);
    return this.#mark;
  }

  /** The token of an outbox's list stands for the needs before it if the store has taken that. Otherwise nobody needs it. */
  noteStored(watched: string, stored: string): void {
    const needs = [...this.#marks.keys()].filter(seesNothing);
    const at = needs.indexOf(needsOf(watched));
    if (at < 0) return;
    if (watched === stored) for (const old of needs.slice(0, at)) this.#marks.delete(old);
    else if (!stored.includes(watched)) this.#marks.delete(needs[at]!);
  }

  /** Holds answers back for a moment, so that a watch which they keep overtaking can show a list. */
  giveWatchATurn(): void {
    if (this.#watchTurn) return;
    let release = () => {};
    const ended = new Promise<void>((resolve) => (release = resolve));
    const end = () => {
      clearTimeout(timer);
      if (this.#watchTurn?.ended === ended) this.#watchTurn = undefined;
      release();
    };
    const timer = setTimeout(end, MAX_WATCH_TURN_MS);
    this.#watchTurn = { ended, end };
  }

  #seeAll(repeats: readonly Repeat[]): void {
    for (const { sight, showsList } of repeats) {
      this.see(sight);
      this.hasSeen ||= showsList;
    }
  }

  async #joinAll(join: (many: Carried) => Promise<string>): Promise<Carried> {
    const [held, sent] = [[...this.#marks], this.#mark];
    while (held.length > 1) {
      const piece = held.splice(0, MAX_TOKENS_JOINED);
      const [token, upTo] = [await join({ token: piece.map(([it]) => it).join(), sent }), piece.at(-1)![1]];
      held.unshift([token, upTo]);
      // It takes the place of those that it was joined from, unless they are gone by now. The next piece may run out of time.
      const newer = [...this.#marks].filter(([, mark]) => mark > upTo);
      if (newer.length < this.#marks.size) this.#marks = new Map([[token, upTo], ...newer.filter(([it]) => it !== token)]);
    }
    return { token: held.map(([it]) => it).join(), sent };
  }

  #hold(sent: number, token: string): void {
    drop(this.#marks, sent);
    if (!this.#marks.has(token)) this.#marks.set(token, ++this.#mark);
    this.#lastLength = token.length;
  }

  #take(sent: number, token: string, showsList: boolean): void {
    this.#hold(sent, token);
    if (!seesNothing(token)) this.showings += 1;
    if (!showsList) return;
    this.noteList(token);
    for (const [id, mark] of this.#toName) if (mark <= sent && this.#toName.delete(id)) this.log.noteShown(id);
  }
}

function drop(marks: Map<string, number>, sent: number): void {
  for (const [token, mark] of marks) {
    if (mark > sent) return;
    marks.delete(token);
  }
}
