// The queued edits that a call was still waiting for when it ended in Unknown.
//
// They had no ids yet, so its first copy has `QUEUED` in its `after`. No copy is sent until their ids have replaced that.

import { endBy, stillQueued, type Pending } from "./backlog.js";
import { Failed } from "./errors.js";
import { MAX_REMEMBERED, keyOf } from "./first-copies.js";
import { MAX_AFTER, takes, type Sealed } from "./sealed.js";

export const QUEUED = "queued";

export const lacksIds = (edit: Sealed): boolean => !!edit.after?.includes(QUEUED);

export class Awaited {
  readonly #ahead = new Map<string, readonly Pending[]>();

  /** Gives the first copy. */
  remember(edit: Sealed, ahead: readonly Pending[]): Sealed {
    this.#ahead.set(keyOf(edit), ahead);
    if (this.#ahead.size > MAX_REMEMBERED) this.#ahead.delete(this.#ahead.keys().next().value!);
    return { ...edit, after: [...(edit.after ?? []), QUEUED] };
  }

  /** It stays as it is unless they have all been answered or have failed. */
  withIds(edit: Sealed): Sealed {
    const ahead = lacksIds(edit) && this.#ahead.get(keyOf(edit));
    if (!ahead || ahead.some((it) => it.isAbandoned || !it.hasEnded)) return edit;
    const after = [...new Set([...edit.after!, ...ahead.map(({ id }) => id)])].filter((id) => id && id !== QUEUED);
    return after.length <= MAX_AFTER ? { ...edit, after } : edit;
  }

  async toSend(edit: Sealed, until: number): Promise<Sealed> {
    if (!(await endBy(this.#ahead.get(keyOf(edit)) ?? [], until))) throw stillQueued();
    const whole = this.withIds(edit);
    // An increase takes nothing, so it is not refused. It may then be concurrent with the queued decrease.
    if (takes(whole) === "nothing") return { ...whole, after: whole.after?.filter((id) => id !== QUEUED) };
    if (lacksIds(whole)) throw new Failed("stale_token", "this client cannot tell which edits this one had waited for; read the list, and decide again");
    return whole;
  }
}
