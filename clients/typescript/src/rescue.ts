// The way on for a session whose edits are on the other side of a cut.

import { Delivery, MAX_ROUNDS, asFailure } from "./delivery.js";
import { Failed } from "./errors.js";
import type { Answered } from "./log.js";
import { MAYBE, joined, needsNothing, runOf, sightOf } from "./parts.js";
import { MAX_TOKENS_JOINED, type Carried, type Past } from "./past.js";
import { ByItem, MAX_TOGETHER, copyOf, isReplaced, needed, takeIndependent, tokenOfCopy } from "./resending.js";
import type { Call, Cluster } from "./retry.js";
import { takes } from "./sealed.js";

const SPREAD_MS = 60_000;
const MAX_RUNS_SENT = 8;

export class Rescue {
  constructor(
    readonly cluster: Cluster,
    readonly path: string,
    readonly past: Past,
    readonly stranded: Call,
    readonly tokenToSend: (call: Call) => Promise<Carried>,
    readonly join: (tokens: string, until: number) => Promise<string>,
  ) {}

  /** Sends the session's edits to the node that has said `session_unreachable`. Says whether it has a new token. */
  async run(): Promise<boolean> {
    for (let round = 1; ; round++) {
      const { token: latest, sent } = await this.tokenToSend(this.stranded);
      const tokens = await this.#resendUnder(latest);
      if (!tokens) return round > 1;
      // A token that has come meanwhile, as from a watch, still needs the old copies.
      const isDone = this.past.isCovered(sent);
      this.past.rescued(sent, tokens);
      if (isDone || round === MAX_ROUNDS) return true;
    }
  }

  /** Gives the tokens that stand for `latest`, if there are any. */
  async #resendUnder(latest: string): Promise<string> {
    const { answered, tokens } = this.past.log.toResend();
    const soFar = this.past.log.copiesUnder(latest);
    const copies = new Map(soFar);
    const removals = new ByItem(answered.filter(({ edit }) => takes(edit) === "all").reverse());
    const resent = new ByItem(answered.filter(({ edit }) => copies.has(edit.id)));
    // A long past has most likely spread. If not, its first answers keep the session stranded, and the next rescue sends it.
    const spread = new Set(answered.slice(0, -MAX_TOGETHER).filter(({ edit }) => !this.past.log.wasResent && this.cluster.clock.ageOf(edit.id) > SPREAD_MS));
    for (const { token } of spread) tokens.push(token);
    const left = needed(answered, removals).filter((entry) => !spread.has(entry) && !copies.has(entry.edit.id));
    const runs = await this.#runsOf(answered).catch(asFailure);
    if (runs instanceof Failed) return "";
    const deliver = (old: Answered) => new Delivery(this.cluster, this.path, this.past, this.stranded.aside(copyOf(old, resent, joined([latest, runs])))).run();
    while (left.length > 0) {
      const together = takeIndependent(left);
      const send = async (old: Answered) => ({ old, end: await deliver(old).catch(asFailure) });
      for (const { old, end } of await Promise.all(together.map(send))) {
        if (!(end instanceof Failed)) {
          copies.set(old.edit.id, tokenOfCopy(old, end.token));
          resent.add(old);
        } else if (end.code === "id_expired" || end.unixMs) {
          // So old an edit has most likely spread. If not, its first answer keeps the session waiting for it.
          if (!isReplaced(old, removals)) copies.set(old.edit.id, old.token);
        } else {
          for (const [id, token] of copies) soFar.set(id, token);
          return "";
        }
      }
    }
    // Only the token of a new copy covers what the session has read.
    const hasNewCopy = answered.some(({ edit, token }) => (copies.get(edit.id) ?? token) !== token);
    const all = hasNewCopy ? [...tokens, ...copies.values(), ...sightOf(latest).split(",").filter(needsNothing)] : [];
    soFar.clear();
    this.past.log.wasResent = true;
    return joined(all);
  }

  /** A list that overtook an edit's answer has shown it as another's. By these a node lets go of it all the same. */
  async #runsOf(answered: readonly Answered[]): Promise<string> {
    let runs = answered.flatMap((it) => [runOf(it.token), ...it.runs]).filter(Boolean);
    while (runs.length > MAX_RUNS_SENT) {
      const parts = [];
      while (runs.length > 0) parts.push(joined(runs.splice(0, MAX_TOKENS_JOINED)));
      runs = await Promise.all(parts.map((part) => this.join(part, this.stranded.until)));
    }
    return joined(runs.map((run) => MAYBE + run));
  }
}
