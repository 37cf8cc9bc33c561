// A session's edits, each from the call to its answer.

import { QUEUED, lacksIds } from "./awaited.js";
import { pack, unpack } from "./carried.js";
import { Delivery, asFailure, isNeverTaken, startsAfresh } from "./delivery.js";
import { undoesADecrease } from "./effects.js";
import { Failed, type Code } from "./errors.js";
import { editOf, joined, maybeOf, needsOf, sightOf, withoutMaybe } from "./parts.js";
import { NOTHING_SENT, type Carried, type Past } from "./past.js";
import type { Limit } from "./replays.js";
import type { Call, Cluster, EditCall } from "./retry.js";
import { MAX_AFTER, isAbout, isSameChange, itemsOf, limitedToSeen, takes, toText, type Sealed } from "./sealed.js";
import type { Entry } from "./unanswered.js";
import { isValid } from "./validity.js";

/** A request has room for the tokens of so many of its session's own edits. */
const MAX_OWN_SEEN = 256;
/** An edit waits so long for a rescue, and no more than a quarter of its time. */
const MAX_WAIT_FOR_RESCUE_MS = 2000;
const OVERTAKEN = "a later edit of the session has named this one, so it keeps its first token; read the list, and decide again under a new id";

/** A sealed edit may get past these as it is, with another credential or once the list has room. */
const mayBeTakenLater = (code: Code): boolean => code === "forbidden" || code === "too_large";

const mayGetStale = (edit: Sealed): boolean => takes(edit) !== "nothing" && !(edit.only_seen && edit.token === withoutMaybe(edit.token));

function mustFollow(edit: Sealed, earlier: Sealed): boolean {
  const areIncreases = takes(edit) === "nothing" && takes(earlier) === "nothing";
  return isAbout(earlier, itemsOf(edit)) && !areIncreases && edit.id !== earlier.id;
}

export class Editor {
  constructor(
    readonly cluster: Cluster,
    readonly path: string,
    readonly past: Past,
    readonly tokenToSend: (call: Call) => Promise<Carried>,
    readonly join: (tokens: string, until: number) => Promise<string>,
  ) {}

  /** Seals an edit with what the session has seen so far, and with its calls that are still under way. */
  prepare(unbound: Sealed, isGiven: boolean): string {
    this.past.backlog.check(unbound);
    const { log, underWay } = this.past;
    const [place, first] = [log.unanswered.nextPlace(), isGiven && this.#firstCopy(unbound)];
    let calls = [...underWay].filter((call) => this.past.knowsOf(call) && mustFollow(unbound, call.edit) && isValid(call.edit));
    let [bound, knew] = [unbound, 0];
    if (first && isSameChange(first, unbound)) {
      [bound, calls] = [{ ...first, writer: first.writer ?? unbound.writer }, calls.filter(({ id }) => first.after?.includes(id))];
      log.noteIfForeign(first);
      this.#takeOverEarlier(first);
    } else {
      this.#seeRepeats(unbound, isGiven);
      const limited = this.#tokenWithin(this.#limitOfReplay(unbound, isGiven), unbound, this.past.token);
      [bound, knew] = [limitedToSeen(this.#bound(unbound, limited || this.past.token, place, calls)), limited ? 0 : log.answers];
    }
    const [edit, awaited] = [this.#toStore(bound), this.#withEarlier(calls)];
    const text = pack(edit, this.#unstored(edit, awaited));
    // Nothing may fail once the edit is the session's.
    if (isValid(edit)) {
      this.#adopt(edit, knew, place);
      // The sender of a later text must have one that can get `stale_token`, or it would wait for that for ever.
      if (mayGetStale(edit) && log.unanswered.get(edit.id)) log.unanswered.unstored.add(edit.id);
      for (const call of awaited) call.isNamed = true;
    } else if (isValid(unbound)) {
      throw new Failed("too_large", "the session holds too many tokens for one request; read the list first");
    }
    return text;
  }

  /** For a sealed edit in the token that the session is opened with. */
  resume(handedOver: Sealed): void {
    const [{ log, token }, edit] = [this.past, this.#unpack(handedOver)];
    log.noteIfForeign(edit, token);
    this.#adopt(edit, 0, log.unanswered.nextPlace());
  }

  /** Makes a sealed edit one of the session's own, which later edits of its item come after. */
  #adopt(edit: Sealed, knew: number, place: number): void {
    this.cluster.firstCopies.remember(edit);
    this.past.log.noteUnanswered({ edit, place, knew });
  }

  async perform(call: EditCall, isSealed: boolean): Promise<void> {
    const { backlog, log, order, underWay } = this.past;
    if (isSealed) [call.edit, call.isSealed, call.isBound] = [this.#unpack(call.edit), true, true];
    call.place = log.unanswered.nextPlace();
    underWay.add(call);
    if (!isSealed && takes(call.edit) !== "nothing" && (call.isGiven || call.edit.only_seen)) {
      this.#seeRepeats(call.edit, call.isGiven);
      call.start = this.past.start();
    }
    const ahead = isSealed ? [] : backlog.aheadOf(call.edit);
    const queued = backlog.waitFor(ahead, call.edit, call.until);
    const earlier = queued ? this.#noteStart(call) : [];
    const send = async () => {
      try {
        const late = queued && (await queued);
        if (late) {
          // It ends in Unknown, and its repeat must not take what the session sees later.
          if (call.isGiven && !this.#firstCopy(call.edit)) {
            const token = this.#tokenWithin(this.#limitOfReplay(call.edit, true), call.edit, call.own) || call.own;
            const bound = this.#bound(call.edit, token, call.place, earlier.filter(({ id }) => log.answerTo(id)));
            this.cluster.firstCopies.remember(this.cluster.awaited.remember(bound, ahead));
          }
          const first = call.isGiven && this.#firstCopy(call.edit);
          if (first && isSameChange(first, call.edit)) {
            call.handover = toText(this.#toStore(first));
            if (!log.get(call.id)) {
              log.noteIfForeign(first, call.own);
              this.#adopt(first, 0, call.place);
            }
          }
          throw late;
        }
        const trials = this.past.letTrialsEnd(Math.min(MAX_WAIT_FOR_RESCUE_MS, (call.until - performance.now()) / 4));
        if (trials) await trials;
        this.past.editsOut += 1;
        try {
          await this.#send(call, isSealed || this.#recall(call));
        } finally {
          this.past.editsOut -= 1;
        }
      } catch (failure) {
        const isVoid = failure instanceof Failed && (failure.code === "id_reused" || failure.code === "session_lost");
        const isOpen = call.isGiven && !call.hasLeft && !call.isQueued && !isVoid && isValid(call.edit);
        if ((call.isNamed || isOpen) && !log.get(call.id)) this.#keepForLater(call);
        if (!isSealed && log.unanswered.get(call.id)) log.unanswered.unstored.add(call.id);
        throw failure;
      } finally {
        underWay.delete(call);
      }
    };
    await (call.isQueued ? send() : order.inTurn(call.edit, send));
    // `prepare` cannot have them joined.
    if (this.past.isCrowded) await this.tokenToSend(call).catch(asFailure);
  }

  /** Keeps the token of a call that must wait. Gives the session's earlier edits which that does not cover. */
  #noteStart(call: EditCall): EditCall[] {
    this.#seeRepeats(call.edit, call.isGiven);
    call.own = this.past.token;
    const underWay = [...this.past.underWay].filter((it) => !it.isSealed && mustFollow(call.edit, it.edit));
    return [...this.past.log.unanswered.before(call.edit, call.place).map(({ edit, doubt }) => call.aside(edit, doubt)), ...underWay];
  }

  async #send(call: EditCall, isSealed: boolean): Promise<void> {
    const { past } = this;
    call.own = past.token;
    if (!isSealed) for (const entry of past.log.unanswered.before(call.edit, call.place).slice(0, -MAX_AFTER)) await this.#settle(call, entry);
    if (!isSealed) this.#seeRepeats(call.edit, call.isGiven);
    const older = isSealed ? [] : this.#olderOwn(this.#limit(call), call.edit);
    const joinedOlder = older.length > 0 ? await Promise.all(older.map((tokens) => this.join(tokens, call.until))) : [];
    let knew = isSealed ? 0 : past.log.answers;
    [call.hasSeen, call.own] = [!isSealed && (call.start ?? past).hasSeen, past.token];
    const carried = await this.tokenToSend(call).catch((failure: unknown) => {
      call.handover = isSealed ? toText(this.#toStore(call.edit)) : "";
      throw failure;
    });
    call.own = carried.token;
    const limit = isSealed ? undefined : this.#limit(call);
    const limited = this.#tokenWithin(limit, call.edit, call.own, joinedOlder);
    if (limited) call.own = withoutMaybe(limited);
    if (call.isQueued || (limit && !limit.since)) [knew, call.hasSeen] = [0, false];
    const seesLess = call.isQueued || !!limit;
    const isForeign = isSealed && !call.isQueued && past.log.noteIfForeign(call.edit, call.own);
    if (!isSealed) [call.edit, call.isBound] = [this.#bound(call.edit, limited || call.own, call.place), true];
    const firstToken = call.edit.token;
    call.hasLeft = true;
    // An answer stands only for the tokens that its request carried.
    const sent = !isSealed || firstToken === call.own ? carried.sent : NOTHING_SENT;
    const { token, copies }: { token: string; copies?: number } = await new Delivery(this.cluster, this.path, past, call).run().catch((failure: unknown) => {
      if (failure instanceof Failed && failure.code === "stale_token" && past.log.overtaken(call.id)) failure = new Failed("token_too_old", OVERTAKEN);
      if (failure instanceof Failed) this.#noteFailure(call, knew, failure, isSealed);
      if (failure instanceof Failed && failure.code === "session_lost") past.lose(sent);
      if (failure instanceof Failed && failure.code === "stale_token") past.replays.noteRefusal(call.id);
      throw failure;
    });
    call.copiesMade = copies;
    if (call.edit.token !== firstToken) {
      past.replays.noteAnswer(token, false);
      past.showings += 1;
    }
    const edit = limitedToSeen(call.edit);
    if (takes(edit) !== "nothing") this.cluster.firstCopies.remember(edit);
    this.cluster.firstCopies.noteAnswer(edit);
    await past.editAnswered(seesLess ? NOTHING_SENT : sent, call.isQueued ? needsOf(token) : token, { edit, place: call.place, knew }, isForeign);
  }

  #seeRepeats(edit: Sealed, isGiven: boolean): void {
    if (takes(edit) !== "nothing") this.past.seeRepeats(this.past.replays.repeatsBefore(isGiven ? edit.id : "", this.cluster.clock));
  }

  #limitOfReplay(edit: Sealed, isGiven: boolean): Limit | undefined {
    return isGiven && takes(edit) !== "nothing" ? this.past.replays.limit(edit.id, this.cluster.clock) : undefined;
  }

  /** What a call may take, if its session has seen more by now. */
  #limit({ edit, isGiven, start }: EditCall): Limit | undefined {
    const limit = this.#limitOfReplay(edit, isGiven);
    if (limit || !start || start.showings === this.past.showings) return limit;
    return { sight: sightOf(start.token), isUnclear: this.past.log.forgottenUntil > start.answers, since: start.answers };
  }

  /** It needs all that the session does, and has seen just the limit and the session's own edits. */
  #tokenWithin(limit: Limit | undefined, edit: Sealed, latest: string, older: readonly string[] = []): string {
    if (!limit) return "";
    const own = this.past.log.answersAbout(edit, limit.since);
    const sure = [limit.sight, needsOf(latest), ...older, ...own.slice(-MAX_OWN_SEEN).map(editOf)];
    const lacksOwn = own.length > MAX_OWN_SEEN && !(older.length > 0 && limit.since);
    return joined([...sure, limit.isUnclear || lacksOwn ? maybeOf(latest) : ""]);
  }

  /** Tokens for the session's own edits that such a token has no room for, in parts for a node to join. */
  #olderOwn(limit: Limit | undefined, edit: Sealed): string[] {
    if (!limit) return [];
    const [older, parts] = [this.past.log.answersAbout(edit, limit.since).slice(0, -MAX_OWN_SEEN).map(editOf), [] as string[]];
    while (older.length > 0) parts.push(joined(older.splice(0, MAX_OWN_SEEN)));
    return parts;
  }

  /** For an unanswered edit that a new one has no room to name. */
  async #settle(call: EditCall, { edit, doubt }: Entry): Promise<void> {
    const failure = await this.#send(call.aside(edit, doubt), true).catch(asFailure);
    if (failure && failure.code !== "id_expired" && !isNeverTaken(failure)) throw failure;
    this.past.log.unanswered.pop(edit.id);
  }

  /** For a call that has failed without a trace, though its caller may repeat it or a prepared edit waits for it. */
  #keepForLater(call: EditCall): void {
    const earlier = call.isBound ? [] : this.#withEarlier([call]).filter((it) => it !== call);
    let edit: Sealed | undefined;
    try {
      edit = this.#sealedNow(call, earlier);
    } catch (failure) {
      asFailure(failure);
    }
    // No request has room for what it follows. So its repeat is refused until the caller has read the list.
    if (!edit || !isValid(edit)) edit = this.#toStore({ ...call.edit, token: "", after: [QUEUED] });
    for (const it of earlier) it.isNamed = true;
    if (call.isGiven && call.isBound && !call.isQueued) this.past.log.noteIfForeign(edit, call.own);
    this.#adopt(edit, 0, call.place);
    [call.own, call.handover] = [call.own || this.past.token, toText(edit)];
  }

  /** The copy that a call has sent, or else the one that it would send now. */
  #sealedNow(call: EditCall, named: readonly EditCall[]): Sealed {
    const { edit, place, isBound, isGiven, hasSeen, start } = call;
    if (isBound) return this.#toStore(hasSeen ? limitedToSeen(edit) : edit);
    const first = isGiven && this.#firstCopy(edit);
    if (first) return this.#toStore(first);
    this.#seeRepeats(edit, isGiven);
    const [limit, { token }] = [this.#limit(call), this.past];
    const bound = this.#bound(edit, this.#tokenWithin(limit, edit, token) || token, place, named.filter((it) => it.place < place && mustFollow(edit, it.edit)));
    return this.#toStore((start ?? this.past).hasSeen && !(limit && !limit.since) ? limitedToSeen(bound) : bound);
  }

  /** These calls, and those under way that they must follow in turn. The oldest is first. */
  #withEarlier(named: readonly EditCall[]): EditCall[] {
    const found = [...named];
    for (const call of [...this.past.underWay].reverse()) {
      const isNeeded = !found.includes(call) && found.some((it) => it.place > call.place && mustFollow(it.edit, call.edit));
      if (isNeeded && this.past.knowsOf(call) && isValid(call.edit)) found.push(call);
    }
    return found.sort((one, other) => one.place - other.place);
  }

  /** The plain calls that a prepared edit waits for. */
  #unstored(edit: Sealed, calls: readonly EditCall[]): Sealed[] {
    const { log } = this.past;
    const plain = calls.filter(({ isSealed }) => !isSealed).map((call) => this.#sealedNow(call, calls));
    const needed = log.neededBy({ ...edit, after: [...plain, edit].flatMap(({ after = [] }) => after) });
    return [...needed.filter((it) => log.unanswered.unstored.has(it.edit.id)).map((it) => this.#toStore(it.edit)), ...plain];
  }

  #unpack(prepared: Sealed): Sealed {
    const [{ log }, { edit, calls }] = [this.past, unpack(prepared)];
    // A call that is under way enters the log when it ends, at its own place.
    const underWay = new Set(calls.length > 0 ? Array.from(this.past.underWay, ({ id }) => id) : []);
    for (const it of calls.filter(({ id }) => !log.get(id) && !underWay.has(id))) {
      if (!log.get(edit.id)) log.noteIfForeign(it);
      log.noteUnanswered({ edit: it, place: log.unanswered.nextPlace(), knew: 0, isRefused: true });
    }
    return edit;
  }

  /** A first copy may be another session's, and name calls that only the client still has. */
  #takeOverEarlier(first: Sealed): void {
    const [{ log }, named] = [this.past, [...(first.after ?? [])]];
    for (let id = named.pop(); id !== undefined; id = named.pop()) {
      const edit = !log.get(id) && this.cluster.firstCopies.get({ ...first, id });
      if (!edit) continue;
      log.noteIfForeign(edit);
      log.noteUnanswered({ edit, place: log.unanswered.nextPlace(), knew: 0, isRefused: true });
      if (!this.cluster.firstCopies.isAnswered(edit)) log.unanswered.unstored.add(id);
      named.push(...(edit.after ?? []));
    }
  }

  #firstCopy(repeat: Sealed): Sealed | undefined {
    return this.cluster.firstCopies.get(repeat) ?? this.past.log.overtaken(repeat.id);
  }

  /** Gives a repeat the terms of its first copy, if those are known. */
  #recall(call: EditCall): boolean {
    const first = call.isGiven && this.#firstCopy(call.edit);
    if (!first) return false;
    if (!isSameChange(first, call.edit)) throw new Failed("id_reused", "this id belongs to another edit; use a new one");
    if (lacksIds(this.cluster.awaited.withIds(first)) && this.past.replays.isDecidedAnew(call.id) && !this.past.log.overtaken(call.id)) {
      this.cluster.firstCopies.forget(first);
      return false;
    }
    [call.edit, call.isBound] = [call.edit.only_seen ? limitedToSeen(first) : first, true];
    return true;
  }

  #bound(edit: Sealed, token: string, place: number, underWay: readonly EditCall[] = []): Sealed {
    const { unanswered } = this.past.log;
    const earlier = unanswered.before(edit, place);
    const after = [...new Set([...earlier, ...underWay].map((it) => it.edit.id))];
    if (after.length > MAX_AFTER) throw new Failed("too_large", `over ${MAX_AFTER} of the session's edits of this item have no answer; send those first`);
    // It must not take another's decrease and leave the adds beneath that.
    const beneath = earlier.filter((it) => unanswered.foreign.has(it.edit.id) && undoesADecrease(edit, it.edit)).map((it) => maybeOf(it.edit.token));
    return { ...edit, token: joined([token, ...beneath]), after: after.length > 0 ? after : undefined };
  }

  #toStore(edit: Sealed): Sealed {
    return { ...this.cluster.awaited.withIds(edit), cluster: edit.cluster || this.cluster.discovery.current.id || undefined };
  }

  #noteFailure(call: EditCall, knew: number, failure: Failed, isSealed: boolean): void {
    const [{ edit, doubt, mayHaveLanded }, { firstCopies }, { code }] = [call, this.cluster, failure];
    const isTurnedDown = isNeverTaken(failure) || (mayBeTakenLater(code) && !isSealed);
    const isVoid = startsAfresh(code) || (isTurnedDown && !mayHaveLanded);
    const isOpen = !isVoid && call.mayBeRepeat;
    // A copy that lacks ids must be refused until its caller has read the list.
    if (isOpen || (code === "stale_token" && lacksIds(edit))) firstCopies.remember(edit);
    else if (startsAfresh(code) || code === "invalid") firstCopies.forget(edit);
    // Another replica may take the copy that a prepared edit carries.
    const isCarried = call.isNamed && code === "stale_token";
    const [{ log }, isRefused] = [this.past, !isOpen && !mayHaveLanded && !isCarried];
    // If its caller has seen no list, `only_seen` would have it answered and take nothing.
    const entry = { edit: call.hasSeen ? limitedToSeen(edit) : edit, place: call.place, knew, doubt, isRefused };
    if (isSealed || !isRefused || log.get(edit.id)) log.noteUnanswered(entry);
    if (!this.past.knowsOf(call)) log.unanswered.retire(edit.id);
    const first = firstCopies.get(edit);
    if (first) call.handover = toText(this.#toStore(first));
  }
}
