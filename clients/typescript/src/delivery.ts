// Getting a bound edit to a node that may lack the earlier ones which it names.

import { lacksIds } from "./awaited.js";
import { takesFrom } from "./effects.js";
import { Failed, Oversize, type Code } from "./errors.js";
import { needsOf } from "./parts.js";
import { NOTHING_SENT, type Past } from "./past.js";
import type { Cluster, EditCall } from "./retry.js";
import type { Sealed } from "./sealed.js";
import type { Entry } from "./unanswered.js";
import type { Answer } from "./wire.js";

/** An edit follows its earlier ones to at most this many nodes. Then it looks for a node that has them. */
export const MAX_ROUNDS = 3;

/** After these an edit would fail in the same way for ever, so the next call under its id starts afresh. */
export const startsAfresh = (code: Code): boolean => code === "stale_token" || code === "session_lost";
/** A node never takes an edit that it has refused so, and yet it would wait for it. It does not wait for an expired id. */
export const isNeverTaken = (failure: Failed): boolean =>
  startsAfresh(failure.code) || ["invalid", "id_reused", "token_too_old"].includes(failure.code) || failure instanceof Oversize;
/** These depend on what the replica has, so another may have taken a copy, or take a late one. */
const isOfOneReplica = ({ code }: Failed): boolean => code === "stale_token" || code === "token_too_old";

function goingPast(edit: Sealed, spent: ReadonlySet<string>, awaits: boolean): Sealed {
  const after = edit.after?.filter((id) => !spent.has(id));
  return awaits && after?.length ? { ...edit, after, await_after: true } : { ...edit, after };
}

export function asFailure(error: unknown): Failed {
  if (error instanceof Failed) return error;
  throw error;
}

export class Delivery {
  constructor(
    readonly cluster: Cluster,
    readonly path: string,
    readonly past: Past,
    readonly call: EditCall,
  ) {}

  /** Sends the edit and, if its node lacks those that it names, those first. */
  async run(): Promise<Answer> {
    const [{ call }, { log }] = [this, this.past];
    if (lacksIds(call.edit)) await this.#complete(call);
    for (let round = 0; round < MAX_ROUNDS && call.edit.after?.some((id) => log.get(id)); round++) {
      try {
        return await this.cluster.sendEdit(call, this.path, "behind");
      } catch (failure) {
        if (!asFailure(failure).isCurable("behind")) throw failure;
      }
      await this.#sendEarlier(log.neededBy(call.edit));
    }
    return this.cluster.sendEdit(call, this.path);
  }

  async #complete(call: EditCall): Promise<void> {
    call.edit = await this.cluster.awaited.toSend(call.edit, call.until);
    this.past.log.unanswered.amend(call.edit);
  }

  /** An id leaves an `after` only if that changes nothing in what the later edit takes. Else the node is to await it. */
  async #sendEarlier(earlier: readonly Entry[]): Promise<void> {
    const { call } = this;
    const [spent, edits] = [new Set<string>(), [...earlier, call].map(({ edit }) => edit)];
    let awaits = false;
    for (const entry of earlier) {
      if (performance.now() >= call.until) break;
      const copy = goingPast(entry.edit, spent, awaits);
      const refusal = await this.#sendAside(entry, copy);
      if (!refusal) continue;
      if (isOfOneReplica(refusal) && edits.some((it) => it.after?.includes(copy.id) && takesFrom(it, copy))) awaits = true;
      // A node of format 4 waits for a carried call that has expired.
      else if (isNeverTaken(refusal) || (refusal.code === "id_expired" && entry.isRefused && !copy.writer)) spent.add(copy.id);
    }
    call.edit = goingPast(call.edit, spent, awaits);
  }

  async #sendAside(entry: Entry, copy: Sealed): Promise<Failed | undefined> {
    const [{ call, past }, aside] = [this, this.call.aside(copy, entry.doubt)];
    const incomplete = lacksIds(copy) && (await this.#complete(aside).catch(asFailure));
    if (incomplete) return incomplete;
    const isForeign = past.log.unanswered.foreign.has(aside.id);
    const end = await this.cluster.sendEdit(aside, this.path, "behind").catch(asFailure);
    if (end instanceof Failed) return end;
    call.node = aside.node;
    past.log.noteRepeat(aside.id, end.token);
    // In a rescue, its token would need what is out of reach.
    if (call.edit.answered || entry.isRefused || past.log.answerTo(aside.id)) return undefined;
    const token = past.knownQueued.has(aside.id) ? needsOf(end.token) : end.token;
    await past.editAnswered(NOTHING_SENT, token, { ...entry, edit: aside.edit }, isForeign, true);
    return undefined;
  }
}
