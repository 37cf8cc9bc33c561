// What a session has been told, and how each request gets its share of that.
//
// Tokens are opaque, but an answer's token covers all that were sent with the request. So an answer replaces exactly
// those, and the tokens of concurrent answers stay beside it. Each token has a mark, which rises, and a request
// remembers the highest that it carried.

import { Backlog } from "./backlog.js";
import { Failed } from "./errors.js";
import { additions, decreases } from "./effects.js";
import { Log, MAX_ANSWERED } from "./log.js";
import { Order } from "./order.js";
import { asForeign, editOf, encloses, needsNothing, needsOf, seesNothing, whole } from "./parts.js";
import { Replays, type Repeat } from "./replays.js";
import type { EditCall } from "./retry.js";
import type { Entry } from "./unanswered.js";
import { Unshown } from "./unshown.js";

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
  /** In the order of the marks. */
  #marks = new Map<string, number>();
  #mark = NOTHING_SENT;
  #lastLength = 0;
  /** The tokens that it would hold without its rescue, until an answer covers a mark beyond `at`. */
  #unrescued?: { tokens: string[]; at: number };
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
    [this.hasSeen, this.replays, this.#unrescued] = [false, new Replays(""), undefined];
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
    const [needed, count] = [this.#mark, this.#marks.size];
    const isShort = count <= 1 || (count <= MAX_TOKENS_SENT && this.token.length <= MAX_CHARACTERS_SENT);
    if (isShort) return { token: this.token, sent: needed };
    for (;;) {
      this.#joining ??= this.#joinAll(join).finally(() => (this.#joining = undefined));
      const joined = await this.#joining;
      if (joined.sent >= needed) return joined;
    }
  }

  /** Takes the token of an answer that is about to be handed to the caller. */
  async answered(sent: number, token: string, showsList: boolean, wasRetried = false): Promise<void> {
    if (this.#watchTurn) await this.#watchTurn.ended;
    this.#take(sent, token, showsList && !encloses(token));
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
    this.#take(isForeign ? NOTHING_SENT : sent, token, false);
    if (mustBeNamed) this.#toName.set(edit.id, this.#mark);
    if (isSeen || this.knownQueued.has(edit.id)) {
      this.see(editOf(token));
      this.log.noteSeen(edit.id);
    }
  }

  /** Takes tokens that only together stand for those up to `sent`. */
  resent(sent: number, tokens: string): void {
    for (const token of tokens.split(",")) this.#take(sent, token, false);
  }

  /** The same for the tokens of new copies, until `undoRescue`. */
  rescued(sent: number, tokens: string): void {
    const unrescued = this.#unrescued ?? { tokens: [...this.#marks.keys()], at: this.#mark };
    this.#unrescued = undefined;
    this.resent(sent, tokens);
    this.#unrescued = unrescued;
  }

  /** For a session that is still stranded. With the new copies it would need both sides of the cut, and could read on neither. */
  undoRescue(sent: number): void {
    if (this.#unrescued?.tokens.length && sent > this.#unrescued.at) this.resent(this.#mark, this.#unrescued.tokens.join(","));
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
    const [tokens, sent] = [[...this.#marks.keys()], this.#mark];
    while (tokens.length > 1) tokens.push(await join({ token: tokens.splice(0, MAX_TOKENS_JOINED).join(","), sent }));
    const [token, newer] = [tokens.join(), [...this.#marks].filter(([, mark]) => mark > sent)];
    // It takes the place of those that it was joined from, unless they are gone by now.
    if (newer.length < this.#marks.size) this.#marks = new Map([[token, sent], ...newer.filter(([it]) => it !== token)]);
    return { token, sent };
  }

  #take(sent: number, token: string, showsList: boolean): void {
    if (this.#unrescued && sent <= this.#unrescued.at && this.#unrescued.tokens.length < MAX_ANSWERED) this.#unrescued.tokens.push(token);
    else this.#unrescued = undefined;
    drop(this.#marks, sent);
    if (!this.#marks.has(token)) this.#marks.set(token, ++this.#mark);
    this.#lastLength = token.length;
    if (!showsList) return;
    this.noteList(token);
    for (const [id, mark] of this.#toName) if (mark <= sent && this.#toName.delete(id)) this.log.unanswered.pop(id);
  }
}

function drop(marks: Map<string, number>, sent: number): void {
  for (const [token, mark] of marks) {
    if (mark > sent) return;
    marks.delete(token);
  }
}
