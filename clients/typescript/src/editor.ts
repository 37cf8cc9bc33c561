// A session's edits, each from the call to its answer.

import { Failed, type Code } from "./errors.js";
import type { Answered, Entry } from "./log.js";
import type { Answer } from "./wire.js";
import { NOTHING_SENT, type Carried, type Past } from "./past.js";
import { copyOf, isReplaced } from "./resending.js";
import { FINAL, type Call, type Cluster, type EditCall } from "./retry.js";
import { isSameChange, limitedToSeen, takes, toText, type Sealed } from "./sealed.js";

/** An edit follows its earlier ones to at most this many nodes. Then it looks for a node that has them. */
const MAX_ROUNDS = 3;

/** After these an edit would fail in the same way for ever, so the next call under its id starts afresh. */
const startsAfresh = (code: Code): boolean => code === "stale_token" || code === "session_lost";
/** A node will never take an edit that it has refused so, and yet would wait for it. It does not wait for an expired id. */
const isNeverTaken = (code: Code): boolean => FINAL.has(code) && code !== "id_expired";

export class Editor {
  constructor(
    readonly cluster: Cluster,
    readonly path: string,
    readonly past: Past,
    readonly tokenToSend: (call: Call) => Promise<Carried>,
  ) {}

  /** Seals an edit with what the session has seen so far. */
  prepare(unbound: Sealed): string {
    const edit = this.#withCluster(limitedToSeen(this.#bound(unbound, this.past.token)));
    this.adopt({ edit, knew: this.past.log.answers });
    return toText(edit);
  }

  /** Makes a sealed edit one of the session's own, which later edits of its item come after. */
  adopt(entry: Entry): void {
    this.cluster.firstCopies.remember(entry.edit);
    this.past.log.noteUnanswered(entry);
  }

  perform(call: EditCall, isSealed: boolean): Promise<void> {
    return this.past.order.inTurn(call.edit, () => this.#send(call, isSealed || this.#recall(call)));
  }

  /** Sends the session's edits to the node that has said `session_unreachable`. Says whether it has a new token. */
  async resend(stranded: Call): Promise<boolean> {
    const { token: latest, sent } = await this.tokenToSend(stranded);
    const { answered, tokens } = this.past.log.toResend();
    const resent: Answered[] = [];
    for (const old of answered.filter((entry) => !isReplaced(entry, answered))) {
      try {
        tokens.push((await this.#deliver(stranded.aside(copyOf(old, answered, resent, latest)))).token);
        resent.push(old);
      } catch (failure) {
        if (!(failure instanceof Failed)) throw failure;
        if (failure.code !== "id_expired" && !failure.unixMs) return false;
        // So old an edit has most likely spread. If not, its first answer keeps the session waiting for it.
        tokens.push(old.token);
      }
    }
    if (resent.length > 0) this.past.resent(sent, tokens.join(","));
    return resent.length > 0;
  }

  async #send(call: EditCall, isSealed: boolean): Promise<void> {
    const { past } = this;
    const knew = isSealed ? 0 : past.log.answers;
    [call.hasSeen, call.own] = [past.hasSeen && !isSealed, past.token];
    const carried = await this.tokenToSend(call).catch((failure: unknown) => {
      call.handover = isSealed ? toText(this.#withCluster(call.edit)) : "";
      throw failure;
    });
    call.own = carried.token;
    if (!isSealed) call.edit = this.#bound(call.edit, call.own);
    // An answer stands only for the tokens that its request carried.
    const sent = call.edit.token === call.own ? carried.sent : NOTHING_SENT;
    const { token } = await this.#deliver(call).catch((failure: unknown) => {
      if (failure instanceof Failed) this.#noteFailure(call, knew, failure.code);
      if (failure instanceof Failed && failure.code === "session_lost") past.lose(sent);
      throw failure;
    });
    const edit = limitedToSeen(call.edit);
    if (takes(edit) !== "nothing") this.cluster.firstCopies.remember(edit);
    await past.answered(sent, token, false, { edit, knew });
  }

  /** Gives a repeat the terms of its first copy, if those are known. */
  #recall(call: EditCall): boolean {
    const first = call.isGiven && this.cluster.firstCopies.get(call.edit);
    if (!first) return false;
    if (!isSameChange(first, call.edit)) throw new Failed("id_reused", "this id belongs to another edit; use a new one");
    call.edit = call.edit.only_seen ? limitedToSeen(first) : first;
    return true;
  }

  #bound(edit: Sealed, token: string): Sealed {
    const after = this.past.log.idsBefore(edit);
    return { ...edit, token, after: after.length > 0 ? after : undefined };
  }

  #withCluster(edit: Sealed): Sealed {
    return { ...edit, cluster: edit.cluster || this.cluster.discovery.current.id || undefined };
  }

  #noteFailure(call: EditCall, knew: number, code: Code): void {
    const [{ edit, doubt, mayHaveLanded }, { firstCopies }] = [call, this.cluster];
    const isVoid = startsAfresh(code) || (!mayHaveLanded && isNeverTaken(code));
    const isOpen = !isVoid && call.mayBeRepeat;
    if (isOpen) firstCopies.remember(edit);
    else if (startsAfresh(code) || code === "invalid") firstCopies.forget(edit);
    this.past.log.noteUnanswered({ edit, knew, doubt, isRefused: !isOpen && !mayHaveLanded });
    const first = firstCopies.get(edit);
    if (first) call.handover = toText(this.#withCluster(first));
  }

  /** Sends an edit and, if its node lacks those that it names, those first. `later` are the edits that wait for it. */
  async #deliver(call: EditCall, later: readonly string[] = []): Promise<Answer> {
    for (let round = 0; round < MAX_ROUNDS; round++) {
      const named = (call.edit.after ?? []).filter((id) => !later.includes(id));
      const earlier = named.flatMap((id) => this.past.log.get(id) ?? []);
      if (earlier.length === 0) break;
      try {
        return await this.cluster.sendEdit(call, this.path, "behind");
      } catch (failure) {
        if (!(failure instanceof Failed && failure.isCurable("behind"))) throw failure;
      }
      for (const entry of earlier) await this.#deliverBefore(call, entry, later);
    }
    return this.cluster.sendEdit(call, this.path);
  }

  async #deliverBefore(call: EditCall, earlier: Entry, later: readonly string[]): Promise<void> {
    const aside = call.aside(limitedToSeen(earlier.edit), earlier.doubt);
    try {
      await this.#deliver(aside, [...later, call.id]);
      call.node = aside.node;
    } catch (failure) {
      if (!(failure instanceof Failed)) throw failure;
      if (isNeverTaken(failure.code) || failure.isCurable("behind")) {
        call.edit = { ...call.edit, after: call.edit.after?.filter((id) => id !== aside.id) };
      }
    }
  }
}
