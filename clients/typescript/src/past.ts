// What a session has been told, and how each request gets its share of that.
//
// Tokens are opaque, but an answer's token covers all that were sent with the request. So an answer replaces exactly
// those, and the tokens of concurrent answers stay beside it. Each token has a mark, which rises, and a request
// remembers the highest that it carried.

import { randomHex, Moment } from "./clock.js";

export const NOTHING_SENT = 0;
/**
 * Every concurrent answer leaves a token, and every later request would carry them all. Beyond this many, a node is
 * first asked to make one of them.
 */
const MAX_TOKENS_SENT = 32;
/** So it is beyond this length, since proxies commonly refuse a URL of over 8 KiB. A busy list's tokens are long. */
const MAX_CHARACTERS_SENT = 6000;
/** These stay well under the limit of a request. */
const MAX_TOKENS_JOINED = 1024;
const MAX_WATCH_TURN_MS = 1000;

/** The text for a request, and the mark up to which it covers. */
export interface Carried {
  token: string;
  sent: number;
}

/** An edit's place in its session. */
export interface Place {
  writer: string;
  number: number;
  /** The token of the last list that the caller was given, and of any concurrent ones. */
  shown?: string;
  /** There are more of those than a request should name. The session's own token covers them. */
  hasManyShown: boolean;
  /** The token that the session was opened with. */
  resumed?: string;
  /** An earlier edit of the session has been answered. */
  hasEdited: boolean;
}

export class Past {
  /** When a repeated ordered operation last showed a later list than it had at first, or another session's edit was settled. */
  replayed?: Moment;
  /** In the order of the marks. */
  #marks = new Map<string, number>();
  #mark = NOTHING_SENT;
  /** A slow call's list may be older than one that came before it, so those of concurrent calls are all kept. */
  readonly #shown = new Map<string, number>();
  #resumed?: string;
  /** A request that left before this mark may lack an edit that another session numbered. */
  #foreignMark = NOTHING_SENT;
  readonly #writer = randomHex(8);
  #edits = 0;
  #hasEdited = false;
  #joining?: Promise<Carried>;
  #glancing?: Promise<void>;
  #glanced = { token: "", at: -Infinity };
  #watchTurn?: { ended: Promise<void>; end: () => void };

  constructor(resumed: string) {
    for (const token of resumed.split(",").filter(Boolean)) this.#take(NOTHING_SENT, token, false);
    this.#resumed = resumed || undefined;
  }

  get token(): string {
    return [...this.#marks.keys()].join(",");
  }

  /** Drops the tokens up to a mark, which no node will ever honour again. Those that have come since are good. */
  lose(sent = this.#mark): void {
    drop(this.#marks, sent);
    drop(this.#shown, sent);
    this.#resumed = undefined;
  }

  /** Notes an answered edit. If another session numbered it, no later `remove` may go by the lists shown before it. */
  takeEditOf(writer: string): void {
    this.#hasEdited = true;
    if (writer === this.#writer) return;
    this.#shown.clear();
    this.#resumed = this.token || undefined;
    this.#foreignMark = this.#mark;
    // That token covers all that the replica has by now, so an older edit must not go by it.
    this.replayed = new Moment();
  }

  placeEdit(): Place {
    this.#edits += 1;
    const hasManyShown = this.#shown.size > MAX_TOKENS_SENT;
    const shown = hasManyShown ? undefined : [...this.#shown.keys()].join(",") || undefined;
    const [resumed, hasEdited] = [this.#resumed, this.#hasEdited];
    return { writer: this.#writer, number: this.#edits, shown, hasManyShown, resumed, hasEdited };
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

  /** The token of the list as some replica had it at most `maxAgeMs` ago. `read` must not throw. */
  async glance(read: () => Promise<string>, maxAgeMs: number): Promise<string> {
    const since = performance.now() - maxAgeMs;
    while (this.#glanced.at < since) {
      const began = performance.now();
      await (this.#glancing ??= read().then((token) => {
        // A read that fails does so for all who have waited for it.
        this.#glanced = { token, at: token ? began : performance.now() };
        this.#glancing = undefined;
      }));
    }
    return this.#glanced.token;
  }

  /** Takes the token of an answer that is about to be handed to the caller. */
  async answered(sent: number, token: string, showsList: boolean): Promise<void> {
    if (this.#watchTurn) await this.#watchTurn.ended;
    this.#take(sent, token, showsList);
  }

  /** Whether a stream that covers the mark `sent`, and these tokens, covers every answer so far. */
  isCovered(sent: number, ...tokens: string[]): boolean {
    for (const [token, mark] of this.#marks) if (mark > sent && !tokens.includes(token)) return false;
    return true;
  }

  /** Takes the token of such a stream's next list, unless that may be older than an answer. Gives the new mark. */
  watched(sent: number, last: string, token: string, showsList: boolean): number | undefined {
    if (!this.isCovered(sent, last, token)) return undefined;
    this.#take(this.#mark, token, showsList);
    // Not at once, or an answer that was held back could reach its caller before this list does.
    if (this.#watchTurn) setTimeout(this.#watchTurn.end);
    return this.#mark;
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
    if (!showsList) return;
    drop(this.#shown, sent);
    const shown = sent < this.#foreignMark && this.#resumed ? `${this.#resumed},${token}` : token;
    if (!this.#shown.has(shown)) this.#shown.set(shown, this.#mark);
  }
}

function drop(marks: Map<string, number>, sent: number): void {
  for (const [token, mark] of marks) {
    if (mark > sent) return;
    marks.delete(token);
  }
}
