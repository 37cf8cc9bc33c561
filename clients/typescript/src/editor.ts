// A session's edits, each from the call to its answer.

import { Failed, Oversize, type Code } from "./errors.js";
import type { Answered } from "./log.js";
import type { Answer } from "./wire.js";
import { editOf, joined, needsNothing, needsOf, sightOf } from "./parts.js";
import { MAX_TOKENS_SENT, NOTHING_SENT, type Carried, type Past } from "./past.js";
import { ByItem, MAX_TOGETHER, copyOf, isReplaced, takeIndependent, tokenOfCopy } from "./resending.js";
import type { Call, Cluster, EditCall } from "./retry.js";
import { MAX_AFTER, isAbout, isSameChange, itemsOf, limitedToSeen, parse, takes, toText, type Sealed } from "./sealed.js";
import type { Entry } from "./unanswered.js";
import { isValid } from "./validity.js";

/** An edit follows its earlier ones to at most this many nodes. Then it looks for a node that has them. */
const MAX_ROUNDS = 3;
const SPREAD_MS = 60_000;

/** After these an edit would fail in the same way for ever, so the next call under its id starts afresh. */
const startsAfresh = (code: Code): boolean => code === "stale_token" || code === "session_lost";
/** No copy of an edit that is refused so can count, and yet a node would wait for it. It does not wait for an expired id. */
const isNeverTaken = (failure: Failed): boolean =>
  startsAfresh(failure.code) || ["invalid", "id_reused", "token_too_old"].includes(failure.code) || failure instanceof Oversize;
/** A sealed edit may get past these as it is, with another credential or once the list has room. */
const mayBeTakenLater = (code: Code): boolean => code === "forbidden" || code === "too_large";

const notAfter = (edit: Sealed, spent: ReadonlySet<string>): Sealed => ({ ...edit, after: edit.after?.filter((id) => !spent.has(id)) });

function mustFollow(edit: Sealed, earlier: Sealed): boolean {
  const areIncreases = takes(edit) === "nothing" && takes(earlier) === "nothing";
  return isAbout(earlier, itemsOf(edit)) && !areIncreases && edit.id !== earlier.id && isValid(earlier);
}

function asFailure(error: unknown): Failed {
  if (error instanceof Failed) return error;
  throw error;
}

export class Editor {
  constructor(
    readonly cluster: Cluster,
    readonly path: string,
    readonly past: Past,
    readonly tokenToSend: (call: Call) => Promise<Carried>,
  ) {}

  /** Seals an edit with what the session has seen so far, and with its calls that are still under way. */
  prepare(unbound: Sealed): string {
    this.past.backlog.check(unbound);
    this.#seeRepeat(unbound);
    const { log, token, underWay } = this.past;
    const [place, calls] = [log.unanswered.nextPlace(), [...underWay].filter((call) => this.past.knowsOf(call) && mustFollow(unbound, call.edit))];
    const edit = this.#withCluster(limitedToSeen(this.#bound(unbound, token, place, calls)));
    const awaited = this.#withEarlier(calls);
    if (isValid(edit)) {
      this.adopt(edit, log.answers, place);
      for (const call of awaited) call.isNamed = true;
    }
    const earlier = this.#unstored(edit, awaited);
    return toText(earlier.length > 0 ? { ...edit, earlier } : edit);
  }

  /** Makes a sealed edit one of the session's own, which later edits of its item come after. */
  adopt(prepared: Sealed, knew = 0, place = this.past.log.unanswered.nextPlace()): void {
    const edit = this.#unpack(prepared);
    this.cluster.firstCopies.remember(edit);
    this.past.log.noteUnanswered({ edit, place, knew });
  }

  perform(call: EditCall, isSealed: boolean): Promise<void> {
    const { backlog, log, order, underWay } = this.past;
    if (isSealed) [call.edit, call.isSealed] = [this.#unpack(call.edit), true];
    call.place = log.unanswered.nextPlace();
    underWay.add(call);
    const queued = isSealed ? undefined : backlog.waitFor(call.edit, call.until);
    const send = async () => {
      try {
        const late = queued && (await queued);
        if (late) {
          call.own = this.past.token;
          throw late;
        }
        await this.#send(call, isSealed || this.#recall(call));
      } catch (failure) {
        if (call.isNamed && !log.get(call.id)) this.#keepForLater(call);
        if (!isSealed && log.unanswered.get(call.id)) log.unanswered.unstored.add(call.id);
        throw failure;
      } finally {
        underWay.delete(call);
      }
    };
    return call.isQueued ? send() : order.inTurn(call.edit, send);
  }

  /** Sends the session's edits to the node that has said `session_unreachable`. Says whether it has a new token. */
  async resend(stranded: Call): Promise<boolean> {
    for (let round = 1; ; round++) {
      const { token: latest, sent } = await this.tokenToSend(stranded);
      const tokens = await this.#resendUnder(stranded, latest);
      if (!tokens) return round > 1;
      // A token that has come meanwhile, as from a watch, still needs the old copies.
      const isDone = this.past.isCovered(sent);
      this.past.resent(sent, tokens);
      if (isDone || round === MAX_ROUNDS) return true;
    }
  }

  /** Gives the tokens that stand for `latest`, if there are any. */
  async #resendUnder(stranded: Call, latest: string): Promise<string> {
    const { answered, tokens } = this.past.log.toResend();
    const copies = this.past.log.copiesUnder(latest);
    const removals = new ByItem(answered.filter(({ edit }) => takes(edit) === "all").reverse());
    const resent = new ByItem(answered.filter(({ edit }) => copies.has(edit.id)));
    // A long past has most likely spread. If not, its first answers keep the session stranded, and the next rescue sends it.
    const spread = new Set(answered.slice(0, -MAX_TOGETHER).filter(({ edit }) => !this.past.log.wasResent && this.cluster.clock.ageOf(edit.id) > SPREAD_MS));
    for (const { token } of spread) tokens.push(token);
    const left = answered.filter((entry) => !spread.has(entry) && !copies.has(entry.edit.id) && !isReplaced(entry, removals));
    while (left.length > 0) {
      const together = takeIndependent(left);
      const send = async (old: Answered) => ({ old, end: await this.#deliver(stranded.aside(copyOf(old, resent, latest))).catch(asFailure) });
      for (const { old, end } of await Promise.all(together.map(send))) {
        if (!(end instanceof Failed)) {
          copies.set(old.edit.id, tokenOfCopy(old, end.token));
          resent.add(old);
        } else if (end.code === "id_expired" || end.unixMs) {
          // So old an edit has most likely spread. If not, its first answer keeps the session waiting for it.
          copies.set(old.edit.id, old.token);
        } else {
          return "";
        }
      }
    }
    // Only the token of a new copy covers what the session has read.
    const hasNewCopy = answered.some(({ edit, token }) => (copies.get(edit.id) ?? token) !== token);
    const all = hasNewCopy ? [...tokens, ...copies.values(), ...sightOf(latest).split(",").filter(needsNothing)] : [];
    copies.clear();
    this.past.log.wasResent = true;
    return joined(all);
  }

  async #send(call: EditCall, isSealed: boolean): Promise<void> {
    const { past } = this;
    call.own = past.token;
    if (!isSealed) for (const entry of past.log.unanswered.before(call.edit, call.place).slice(0, -MAX_AFTER)) await this.#settle(call, entry);
    if (!isSealed && call.edit.only_seen) this.#seeRepeat(call.edit);
    let knew = isSealed ? 0 : past.log.answers;
    [call.hasSeen, call.own] = [past.hasSeen && !isSealed, past.token];
    const carried = await this.tokenToSend(call).catch((failure: unknown) => {
      call.handover = isSealed ? toText(this.#withCluster(call.edit)) : "";
      throw failure;
    });
    call.own = carried.token;
    const seesLess = call.isQueued || (!isSealed && this.#limitToStored(call));
    if (seesLess) knew = 0;
    const isForeign = isSealed && !call.isQueued && call.edit.token !== call.own && past.log.noteIfForeign(call.edit);
    if (!isSealed) call.edit = this.#bound(call.edit, call.own, call.place);
    // An answer stands only for the tokens that its request carried.
    const sent = call.edit.token === call.own ? carried.sent : NOTHING_SENT;
    const { token } = await this.#deliver(call).catch((failure: unknown) => {
      if (failure instanceof Failed) this.#noteFailure(call, knew, failure, isSealed);
      if (failure instanceof Failed && failure.code === "session_lost") past.lose(sent);
      if (failure instanceof Failed && failure.code === "stale_token") past.replays.noteRefusal(call.id);
      throw failure;
    });
    const edit = limitedToSeen(call.edit);
    if (takes(edit) !== "nothing") this.cluster.firstCopies.remember(edit);
    await past.answered(seesLess ? NOTHING_SENT : sent, call.isQueued ? needsOf(token) : token, false, { edit, place: call.place, knew }, isForeign);
  }

  #seeRepeat(edit: Sealed): void {
    if (takes(edit) !== "nothing") this.past.see(this.past.replays.shownByRepeat(edit.id, this.cluster.clock));
  }

  /** If the edit may be a replay, a node takes it only where the stored token gives the same result. Says whether it may be. */
  #limitToStored(call: EditCall): boolean {
    const stored = call.isGiven && takes(call.edit) !== "nothing" && this.past.replays.storedSight(call.id, this.cluster.clock);
    if (!stored) return false;
    const own = this.past.log.answersAbout(call.edit);
    call.own = joined([stored, needsOf(call.own), ...own.slice(-MAX_TOKENS_SENT).map(editOf)]);
    [call.edit, call.hasSeen] = [{ ...call.edit, only_seen: undefined }, false];
    return true;
  }

  /** For an unanswered edit that a new one has no room to name. */
  async #settle(call: EditCall, { edit, doubt }: Entry): Promise<void> {
    const failure = await this.#send(call.aside(edit, doubt), true).catch(asFailure);
    if (failure && failure.code !== "id_expired" && !isNeverTaken(failure)) throw failure;
    this.past.log.unanswered.pop(edit.id);
  }

  /** For a call that has failed without a trace, though a prepared edit waits for it. */
  #keepForLater(call: EditCall): void {
    const edit = this.#sealedNow(call);
    this.adopt(edit, 0, call.place);
    call.handover = toText(edit);
  }

  #sealedNow({ edit, place, isSealed }: EditCall): Sealed {
    const earlier = [...this.past.underWay].filter((it) => it.place < place && it.isNamed && mustFollow(edit, it.edit));
    const bound = isSealed || edit.token ? edit : this.#bound(edit, this.past.token, place, earlier);
    return this.#withCluster(this.past.hasSeen ? limitedToSeen(bound) : bound);
  }

  /** These calls, and those under way that they must follow in turn. The oldest is first. */
  #withEarlier(named: readonly EditCall[]): EditCall[] {
    const found = [...named];
    for (const call of [...this.past.underWay].reverse()) {
      if (!found.includes(call) && this.past.knowsOf(call) && found.some((it) => it.place > call.place && mustFollow(it.edit, call.edit))) found.push(call);
    }
    return found.sort((one, other) => one.place - other.place);
  }

  /** The texts of the plain calls that a prepared edit waits for. After a crash, nobody else could send those. */
  #unstored(edit: Sealed, calls: readonly EditCall[]): string[] {
    const { log } = this.past;
    const plain = calls.filter(({ isSealed }) => !isSealed).map((call) => this.#sealedNow(call));
    const needed = log.neededBy({ ...edit, after: [...plain, edit].flatMap(({ after = [] }) => after) });
    const failed = needed.filter((it) => log.unanswered.unstored.has(it.edit.id)).map((it) => this.#withCluster(it.edit));
    return [...failed, ...plain].map(toText);
  }

  #unpack({ earlier, ...edit }: Sealed): Sealed {
    const { log } = this.past;
    for (const it of Array.isArray(earlier) ? earlier.flatMap((text) => parse(String(text)) ?? []) : []) {
      if (!log.get(it.id)) log.noteUnanswered({ edit: it, place: log.unanswered.nextPlace(), knew: 0, isRefused: true });
    }
    return edit;
  }

  /** Gives a repeat the terms of its first copy, if those are known. */
  #recall(call: EditCall): boolean {
    const first = call.isGiven && this.cluster.firstCopies.get(call.edit);
    if (!first) return false;
    if (!isSameChange(first, call.edit)) throw new Failed("id_reused", "this id belongs to another edit; use a new one");
    call.edit = call.edit.only_seen ? limitedToSeen(first) : first;
    return true;
  }

  #bound(edit: Sealed, token: string, place: number, underWay: readonly EditCall[] = []): Sealed {
    const after = [...new Set([...this.past.log.unanswered.before(edit, place), ...underWay].map((earlier) => earlier.edit.id))];
    if (after.length > MAX_AFTER) throw new Failed("too_large", `over ${MAX_AFTER} of the session's edits of this item have no answer; send those first`);
    return { ...edit, token, after: after.length > 0 ? after : undefined };
  }

  #withCluster(edit: Sealed): Sealed {
    return { ...edit, cluster: edit.cluster || this.cluster.discovery.current.id || undefined };
  }

  #noteFailure(call: EditCall, knew: number, failure: Failed, isSealed: boolean): void {
    const [{ edit, doubt, mayHaveLanded }, { firstCopies }, { code }] = [call, this.cluster, failure];
    const isTurnedDown = isNeverTaken(failure) || (mayBeTakenLater(code) && !isSealed);
    const isVoid = startsAfresh(code) || (isTurnedDown && !mayHaveLanded);
    const isOpen = !isVoid && call.mayBeRepeat;
    if (isOpen) firstCopies.remember(edit);
    else if (startsAfresh(code) || code === "invalid") firstCopies.forget(edit);
    const [{ log }, isRefused] = [this.past, !isOpen && !mayHaveLanded];
    // If its caller has seen no list, `only_seen` would have it answered and take nothing.
    const entry = { edit: call.hasSeen ? limitedToSeen(edit) : edit, place: call.place, knew, doubt, isRefused };
    if (isSealed || !isRefused || log.get(edit.id)) log.noteUnanswered(entry);
    if (!this.past.knowsOf(call)) log.unanswered.retire(edit.id);
    const first = firstCopies.get(edit);
    if (first) call.handover = toText(this.#withCluster(first));
  }

  /** Sends an edit and, if its node lacks those that it names, those first. */
  async #deliver(call: EditCall): Promise<Answer> {
    const { log } = this.past;
    for (let round = 0; round < MAX_ROUNDS && call.edit.after?.some((id) => log.get(id)); round++) {
      try {
        return await this.cluster.sendEdit(call, this.path, "behind");
      } catch (failure) {
        if (!asFailure(failure).isCurable("behind")) throw failure;
      }
      await this.#deliverEarlier(call, log.neededBy(call.edit));
    }
    return this.cluster.sendEdit(call, this.path);
  }

  /** An id leaves an `after` only if its edit can never count. Any other change would alter what the later edit takes. */
  async #deliverEarlier(call: EditCall, earlier: readonly Entry[]): Promise<void> {
    const spent = new Set<string>();
    for (const entry of earlier) {
      if (performance.now() >= call.until) break;
      const aside = call.aside(notAfter(entry.edit, spent), entry.doubt);
      const isForeign = this.past.log.unanswered.foreign.has(aside.id);
      const end = await this.cluster.sendEdit(aside, this.path, "behind").catch(asFailure);
      if (end instanceof Failed) {
        // A node of format 4 waits for a carried call that has expired.
        if (isNeverTaken(end) || (end.code === "id_expired" && entry.isRefused && !entry.edit.writer)) spent.add(aside.id);
        continue;
      }
      call.node = aside.node;
      // In a rescue, its token would need what is out of reach.
      if (call.edit.answered || entry.isRefused || this.past.log.answerTo(aside.id)) continue;
      const token = this.past.knownQueued.has(aside.id) ? needsOf(end.token) : end.token;
      await this.past.answered(NOTHING_SENT, token, false, { ...entry, edit: aside.edit }, isForeign, true);
    }
    call.edit = notAfter(call.edit, spent);
  }
}
