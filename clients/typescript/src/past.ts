// What a session has been told, and how each request gets its share of that.
//
// Tokens are opaque, but an answer's token covers all that were sent with the request. So an answer replaces exactly
// those, and the tokens of concurrent answers stay beside it. Each token has a mark, which rises, and a request
// remembers the highest that it carried.

import { Backlog } from "./backlog.js";
import { Failed } from "./errors.js";
import { Log } from "./log.js";
import { Order } from "./order.js";
import { editOf, needsNothing, needsOf, seesNothing, whole } from "./parts.js";
import { Replays } from "./replays.js";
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
const MAX_TOKENS_JOINED = 256;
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
    this.replays.noteList(token);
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
    const [needed, count] = [this.#mark, this.#marks.size];
    const isShort = count <= 1 || (count <= MAX_TOKENS_SENT && this.token.length <= MAX_CHARACTERS_SENT);
    if (isShort) return { token: this.token, sent: needed };
    for (;;) {
      this.#joining ??= this.#joinAll(join).finally(() => (this.#joining = undefined));
      const joined = await this.#joining;
      if (joined.sent >= needed) return joined;
    }
  }

  /** Takes the token of an answer that is about to be handed to the caller. An `edit` enters the log at the same moment. */
  async answered(sent: number, token: string, showsList: boolean, edit?: Entry, isForeign = false, isAside = false): Promise<void> {
    if (this.#watchTurn) await this.#watchTurn.ended;
    if (edit) this.mayHaveEdited ||= !seesNothing(token);
    if (edit && isForeign) {
      // The caller has not been shown what its token has seen, and a rescue cannot send what that needs.
      const needs = needsOf(edit.edit.token);
      this.log.noteResumed(needs, needs);
      token = needsOf(token);
    }
    this.#take(sent, token, showsList);
    if (showsList) this.listsGiven += 1;
    this.replays.noteAnswer(token);
    if (edit) this.log.noteAnswer(edit, token, isAside);
    if (edit && (isForeign || this.knownQueued.has(edit.edit.id))) {
      this.see(editOf(token));
      this.log.noteSeen(edit.edit.id);
    }
  }

  /** Takes tokens that only together stand for those up to `sent`. */
  resent(sent: number, tokens: string): void {
    for (const token of tokens.split(",")) this.#take(sent, token, false);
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

  async #joinAll(join: (many: Carried) => Promise<string>): Promise<Carried> {
    const [tokens, sent] = [[...this.#marks.keys()], this.#mark];
    while (tokens.length > 1) tokens.push(await join({ token: tokens.splice(0, MAX_TOKENS_JOINED).join(","), sent }));
    const [token, newer] = [tokens.join(), [...this.#marks].filter(([, mark]) => mark > sent)];
    // It takes the place of those that it was joined from, unless they are gone by now.
    if (newer.length < this.#marks.size) this.#marks = new Map([[token, sent], ...newer.filter(([it]) => it !== token)]);
    return { token, sent };
  }

  #take(sent: number, token: string, showsList: boolean): void {
    drop(this.#marks, sent);
    if (!this.#marks.has(token)) this.#marks.set(token, ++this.#mark);
    if (showsList) this.noteList(token);
  }
}

function drop(marks: Map<string, number>, sent: number): void {
  for (const [token, mark] of marks) {
    if (mark > sent) return;
    marks.delete(token);
  }
}
