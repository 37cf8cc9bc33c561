// The way on for a session whose edits are on the other side of a cut.
//
// A rescue leaves the session's tokens alone. It gives others that stand for them, and only the stranded calls carry those.
// The session moves to the majority with such a call's answer, and otherwise stays where it was.

import { Delivery, MAX_ROUNDS, asFailure } from "./delivery.js";
import { Failed } from "./errors.js";
import { Copies, type Answered } from "./log.js";
import { MAYBE, joined, needsNothing, sightOf } from "./parts.js";
import { MAX_TOKENS_JOINED, areShort, type Carried, type Past } from "./past.js";
import { ByItem, MAX_TOGETHER, copyOf, isReplaced, needed, takeIndependent, tokenOfCopy } from "./resending.js";
import type { Call, Cluster } from "./retry.js";
import { takes, type Sealed } from "./sealed.js";
import { settlesWithin, sleep } from "./waiting.js";
import type { Answer } from "./wire.js";

const SPREAD_MS = 60_000;
const MAX_RUNS_SENT = 8;
const MAX_JOINS_TOGETHER = 8;
const MAX_DRAIN_MS = 1000;
const DRAIN_STEP_MS = 10;

const reaches = ({ rescued }: Copies, mark: number): boolean => !!rescued && rescued.sent >= mark;

function piecesOf(tokens: string[]): string[][] {
  const pieces = [];
  while (tokens.length > 0) pieces.push(tokens.splice(0, MAX_TOKENS_JOINED));
  return pieces;
}

export class Rescue {
  constructor(
    readonly cluster: Cluster,
    readonly path: string,
    readonly past: Past,
    readonly stranded: Call,
    readonly tokenToSend: (call: Call) => Promise<Carried>,
    readonly join: (tokens: string, until: number) => Promise<string>,
  ) {}

  /**
   * Sends the session's edits to the node that has said `session_unreachable`, unless another call has just done so.
   * What it gives stands for the session's tokens, at least up to the mark `needed`.
   */
  async run(needed: number): Promise<Copies | undefined> {
    const { past } = this;
    while (past.rescuing) if (!(await settlesWithin(this.stranded.until - performance.now(), past.rescuing))) return undefined;
    const { copies } = past.log;
    if (!reaches(copies, needed)) await (past.rescuing = this.#catchUp(copies).finally(() => (past.rescuing = undefined)));
    return reaches(copies, needed) ? copies : undefined;
  }

  /** After the call that has carried them. Only a long rescue is worth keeping, and only if the majority has not judged it. */
  end(copies: Copies, isSettled: boolean): void {
    if (this.past.log.copies === copies && (isSettled || copies.done.size <= MAX_TOGETHER)) this.past.log.copies = new Copies();
  }

  async #catchUp(copies: Copies): Promise<void> {
    // The answers to edits that have left will need the old copies. Later edits wait.
    const until = performance.now() + Math.min(MAX_DRAIN_MS, (this.stranded.until - performance.now()) / 4);
    while (this.past.editsOut > 0 && performance.now() < until) await sleep(DRAIN_STEP_MS);
    for (let round = 0; round < MAX_ROUNDS; round++) {
      const { token: latest, sent } = await this.tokenToSend(this.stranded);
      try {
        if (!(await this.#resendUnder(latest, copies))) return this.end(copies, true);
        await this.#shorten(copies.tokens);
      } catch (failure) {
        return void asFailure(failure);
      }
      copies.rescued = { token: joined([...copies.tokens]), sent };
      // A token that has come meanwhile, as from a watch, still needs the old copies.
      if (this.past.isCovered(sent)) return;
    }
  }

  /** Says whether the tokens of the copies now stand for `latest`. Only that of a new copy covers what the session has read. */
  async #resendUnder(latest: string, copies: Copies): Promise<boolean> {
    const [{ log }, { done, tokens }] = [this.past, copies];
    if (copies.under !== latest && done.size <= MAX_TOGETHER) for (const it of [done, tokens]) it.clear();
    const note = ({ edit }: Answered, token: string, isCopy: boolean) => void (done.set(edit.id, isCopy), tokens.add(token));
    const { answered, tokens: kept } = log.toResend();
    const removals = new ByItem(answered.filter(({ edit }) => takes(edit) === "all").reverse());
    // A long past has most likely spread. If not, its first answers keep the session stranded, and the next rescue sends it.
    for (const old of log.wasResent ? [] : answered.slice(0, -MAX_TOGETHER)) {
      if (!done.has(old.edit.id) && this.cluster.clock.ageOf(old.edit.id) > SPREAD_MS) note(old, old.token, false);
    }
    const copied = answered.filter(({ edit }) => done.get(edit.id));
    const left = needed(answered, removals, log.unanswered.standing).filter(({ edit }) => !done.has(edit.id));
    if (left.length === 0 && copies.under !== latest) left.push(...copied.splice(-1));
    const [resent, beside] = [new ByItem([...log.resentEarlier, ...copied]), joined([latest, left.length > 0 ? await this.#runs() : ""])];
    const send = async (old: Answered) => ({ old, end: await this.#deliver(copyOf(old, resent, beside)).catch(asFailure) });
    while (left.length > 0) {
      let failure: Failed | undefined;
      for (const { old, end } of await Promise.all(takeIndependent(left).map(send))) {
        if (!(end instanceof Failed)) {
          const token = tokenOfCopy(old, end.token);
          note(old, token, true);
          if (token !== old.token) copies.under = latest;
          resent.add(old);
          old.wasResent = true;
        } else if (end.code !== "id_expired" && !end.unixMs) {
          failure = end;
        } else if (!isReplaced(old, removals)) {
          // So old an edit has most likely spread. If not, its first answer keeps the session waiting for it.
          note(old, old.token, false);
        }
      }
      if (failure) throw failure;
    }
    log.wasResent = true;
    for (const token of [...kept, ...sightOf(latest).split(",").filter(needsNothing)]) tokens.add(token);
    return copies.under === latest;
  }

  async #deliver(copy: Sealed): Promise<Answer> {
    const aside = this.stranded.aside(copy);
    const answer = await new Delivery(this.cluster, this.path, this.past, aside).run();
    // That node may be behind the cut, where a later list would show the copy as another's.
    if (aside.node !== this.stranded.node) this.past.log.noteRepeat(aside.id, answer.token);
    return answer;
  }

  /** Each piece's join takes its place at once, since another may run out of time. */
  async #shorten(tokens: Set<string>): Promise<void> {
    const join = async (piece: string[]) => {
      const token = await this.join(joined(piece), this.stranded.until);
      for (const old of piece) tokens.delete(old);
      tokens.add(token);
    };
    while (!areShort(tokens)) {
      for (const end of await Promise.allSettled(piecesOf([...tokens]).slice(0, MAX_JOINS_TOGETHER).map(join))) if (end.status === "rejected") throw end.reason;
    }
  }

  /** A list that overtook an edit's answer has shown it as another's. By these a node lets go of it all the same. */
  async #runs(): Promise<string> {
    let runs = this.past.log.runs(this.past.rescuedAt > 0);
    while (runs.length > MAX_RUNS_SENT) runs = await Promise.all(piecesOf(runs).map((piece) => this.join(joined(piece), this.stranded.until)));
    return joined(runs.map((run) => MAYBE + run));
  }
}
