// What lists and counters share: every request about one carries the session's tokens, and every change an id.

import { asFailure } from "./delivery.js";
import { Editor } from "./editor.js";
import { Failed, Refused, type Code } from "./errors.js";
import type { Answer, Body } from "./wire.js";
import { checkOptions } from "./options.js";
import { asShown, forARead } from "./parts.js";
import { Past, type Carried } from "./past.js";
import { Rescue } from "./rescue.js";
import { Call, type Cluster, type EditCall, type Kind } from "./retry.js";
import { checkNumbers, limitedToSeen, parse, spelledOut, type Sealed } from "./sealed.js";
import { singleStream } from "./shared-streams.js";
import { Watch, type Opening } from "./watch.js";

/**
 * Whose edits an ordered operation sees beyond its session's: those of every region that answers in time,
 * those of every region (or else it is refused), or no one else's.
 */
export type Sync = "reachable" | "all" | "session";

export interface EditOptions {
  /**
   * That of an `Unknown`, or one from `Client.newId` that you stored beforehand. Either way the call may have been made
   * before. So it throws `Unknown` where it would be refused, and an edit takes only what the session has seen. If its
   * replica has more that matters, the error's `last` is `stale_token`.
   */
  id?: string;
}

export interface RemovalOptions extends EditOptions {
  /** Takes what the session has seen and leaves the rest, whatever else its replica has. */
  onlySeen?: boolean;
}

export interface PrepareOptions extends EditOptions {
  // A writer gains 30 days in which to repeat the edit, in place of a minute. Off, since the list stores each writer
  // for as long (cost not measured); give one if the device may be offline. See journal/sealed-edits-in-libraries.md.
  /** Names the device, by up to 64 bytes that are random for each installation. */
  writer?: string;
}

export interface OrderOptions extends EditOptions {
  // `sync`: "session" cut a claim's p50 from 127-159 ms to 98-148, but can miss others' edits; use it where those do
  // not matter (journal/one-round-trip.md). "all" misses none (wait not measured), but fails while a region is away;
  // use it where a refusal is the lesser harm (journal/succession.md).
  sync?: Sync;
}

export interface Edited {
  id: string;
  /** If the session asks for 2: in how many regions the edit is known to be on disk. */
  copies?: number;
}

/** Makes the rest of the path, and the body, from a token. */
type Request = (token: string) => { rest: string; body?: Body };

const query = (token: string): string => `?token=${encodeURIComponent(token)}`;

/** What an outbox needs of its session. */
export interface Carrier {
  cluster: Cluster;
  past: Past;
  send(prepared: string): Promise<unknown>;
  join(tokens: string, until: number): Promise<string>;
  follow<E extends Answer & { list: unknown }>(stop: AbortSignal): Watch<E>;
}

export abstract class Subject {
  readonly #cluster: Cluster;
  readonly #kind: "list" | "counter";
  readonly #path: string;
  readonly #past: Past;
  readonly #editor: Editor;

  constructor(
    cluster: Cluster,
    kind: "list" | "counter",
    readonly name: string,
    token: string,
    readonly copies = 1,
  ) {
    if (name === "." || name === "..") throw new Refused("invalid", `a URL cannot carry the name "${name}"`);
    this.#cluster = cluster;
    this.#kind = kind;
    this.#path = `/v1/${kind}s/${encodeURIComponent(name)}`;
    const parts = token.split(",");
    this.#past = new Past(parts.filter((part) => !this.#ownEdit(part)).join(","));
    this.#editor = new Editor(cluster, this.#path, this.#past, (call) => this.#tokenToSend(call), (tokens, until) => this.#join(tokens, until));
    for (const edit of parts.flatMap((part) => this.#ownEdit(part) ?? [])) this.#editor.resume(edit);
  }

  /** All that the session has seen. Another process can carry on from it. */
  get token(): string {
    return this.#past.untoldLoss || this.#past.token;
  }

  /** Drops what the session has seen: the way on without edits that are out of reach. `session_lost` does so too. */
  forget(): void {
    this.#past.lose();
    this.#past.log.clear();
    this.#past.timesForgotten += 1;
    this.#past.untoldLoss = "";
  }

  /**
   * Sends what `prepare` gave, in any process and any library.
   * It may have been sent before, so it throws `Unknown` where it would be refused.
   */
  send(prepared: string): Promise<Edited> {
    return this.#sendSealed(prepared, false);
  }

  async #sendSealed(prepared: string, isQueued: boolean): Promise<Edited> {
    const edit = this.#ownEdit(prepared);
    if (!edit) throw new Refused("invalid", `this is no prepared edit of ${this.name}; send the whole text that \`prepare\` gave`);
    return this.#call("edit", edit.id, {}, (call) => this.#perform(Object.assign(call, { isQueued }).of(edit), true), isQueued);
  }

  async #perform(call: EditCall, isSealed: boolean): Promise<Edited> {
    call.copies = this.copies;
    await this.#editor.perform(call, isSealed);
    return { id: call.id, ...(call.copiesMade && { copies: call.copiesMade }) };
  }

  protected edit(fields: Body, options: RemovalOptions): Promise<Edited> {
    return this.#call("edit", options.id, {}, async (call) => {
      const { onlySeen } = checkOptions(options);
      const edit = this.#newEdit(fields, call.id);
      return this.#perform(call.of(onlySeen ? limitedToSeen(edit) : edit), false);
    });
  }

  protected seal(fields: Body, options: PrepareOptions): string {
    const { id, writer } = checkOptions(options);
    const call = this.#cluster.begin(this.name, "edit", id);
    try {
      this.#past.checkLoss();
      if (id && !call.isGiven) throw new Failed("invalid", "give the id as a UUIDv7");
      return this.#editor.prepare({ ...this.#newEdit(fields, call.id), writer: writer || undefined }, call.isGiven);
    } catch (failure) {
      this.#past.noteTold(failure);
      throw call.error(failure);
    }
  }

  protected decide<A>(verb: string, fields: Body, id?: string): Promise<A> {
    return this.#call("ordered", id, fields, (call) => {
      this.#past.replays.noteStep(call.isGiven ? call.id : "");
      return this.#ask<A>(call, (token) => ({ rest: `/${verb}`, body: { ...fields, token } }), "outcome");
    });
  }

  protected show<A>(ordered: boolean): Promise<A> {
    const request: Request = (token) => ({ rest: query(forARead(token)) + (ordered ? "&ordered=true" : "") });
    return this.#call("read", undefined, {}, (call) => this.#ask<A>(call, request, this.#kind));
  }

  protected async lookUp<O>(id: string): Promise<O> {
    return (await this.get<{ outcome: O }>("outcomes", id, "outcome", id)).outcome;
  }

  protected get<A>(collection: string, key: string | number, expected: string, id?: string): Promise<A> {
    const request: Request = (token) => ({ rest: `/${collection}/${encodeURIComponent(key)}${query(token)}` });
    return this.#call("read", id, {}, (call) => this.#ask<A>(call, request, expected));
  }

  protected follow<E extends Answer & { list: unknown }>(stop?: AbortSignal, opening?: Opening): Watch<E> {
    const alone: Opening = (node, token, terms) => singleStream(node, this.name, token, `${this.#path}/watch${query(token)}`, terms);
    return new Watch(this.#cluster, this.name, this.#past, (call) => this.#tokenToSend(call), opening ?? alone, stop);
  }

  /** A session's watch, on a stream that it shares with others. */
  static follow<E extends Answer & { list: unknown }>(subject: Subject, stop: AbortSignal, opening: Opening): Watch<E> {
    return subject.follow(stop, opening);
  }

  protected carrier(): Carrier {
    return {
      cluster: this.#cluster,
      past: this.#past,
      send: (prepared) => this.#sendSealed(prepared, true),
      join: (tokens, until) => this.#join(tokens, until),
      follow: (stop) => this.follow(stop),
    };
  }

  /** However a call fails, what its caller is told depends on all its attempts, and on whose id it has. */
  async #call<A>(kind: Kind, id: string | undefined, fields: Body, perform: (call: Call) => Promise<A>, isQueued = false): Promise<A> {
    const call = this.#cluster.begin(this.name, kind, id);
    try {
      checkNumbers(fields);
      if (!isQueued) this.#past.checkLoss();
      return await perform(call);
    } catch (failure) {
      if (!isQueued) this.#past.noteTold(failure);
      throw call.error(failure);
    } finally {
      if (kind === "edit" && !isQueued) this.#past.unshown.made += 1;
    }
  }

  #newEdit(fields: Body, id: string): Sealed {
    return { [this.#kind]: this.name, ...spelledOut(fields), id, token: "" };
  }

  #ownEdit(text: string): Sealed | undefined {
    const edit = parse(text);
    return edit?.[this.#kind] === this.name ? edit : undefined;
  }

  async #ask<A>(call: Call, request: Request, expected: string): Promise<A> {
    const [past, { answers }] = [this.#past, this.#past.log];
    const isOutdated = ({ sent }: Carried) => sent < past.rescuedAt && performance.now() < call.until;
    const send = ({ token, sent }: Carried, yieldsOn?: Code) => {
      const { rest, body } = request(token);
      return this.#carrying(sent, this.#cluster.send<A & Answer>(call, this.#path + rest, body, expected, yieldsOn));
    };
    const take = async (answer: A & Answer, { sent }: Carried, isTrial = false) => {
      const token = call.isGiven ? answer.token : asShown(answer.token);
      await past.answered(sent, token, "list" in answer, call.inDoubt, isTrial);
      // A token that has come meanwhile may need the old copies. Another rescue must then have something to send.
      const isNeeded = isTrial && !past.isCovered(sent, token) && past.log.answers === answers;
      if (call.kind === "ordered" && !call.isGiven && !isNeeded) past.log.noteAgreed(answers);
      return answer;
    };

    let carried: Carried, end: (A & Answer) | Failed;
    for (;;) {
      carried = await this.#tokenToSend(call);
      end = await send(carried, "session_unreachable").catch(asFailure);
      if (end instanceof Failed) {
        if (end.code !== "session_unreachable") throw end;
        if (!isOutdated(carried)) break;
      } else {
        if (call.kind === "read") await past.letTrialsEnd();
        if (call.kind !== "read" || !isOutdated(carried)) return take(end, carried);
      }
    }

    const rescue = new Rescue(this.#cluster, this.#path, past, call, (it) => this.#tokenToSend(it), (tokens, until) => this.#join(tokens, until));
    const repeat = async ({ sent }: Carried) => {
      const copies = await rescue.run(sent);
      const rescued = copies?.rescued;
      if (!rescued || performance.now() >= call.until) return undefined;
      let isSettled = true;
      try {
        return await take(await send(rescued), rescued, true);
      } catch (failure) {
        isSettled = asFailure(failure).code === "session_unreachable";
        throw failure;
      } finally {
        rescue.end(copies, isSettled);
      }
    };
    const answer = await past.trial(repeat(carried));
    if (answer) return answer;
    if (!call.inDoubt && !isOutdated(carried)) throw end;
    carried = await this.#tokenToSend(call);
    return take(await send(carried), carried);
  }

  async #carrying<A>(sent: number, request: Promise<A>): Promise<A> {
    try {
      return await request;
    } catch (failure) {
      if (failure instanceof Failed && failure.code === "session_lost") this.#past.lose(sent);
      throw failure;
    }
  }

  #tokenToSend({ until }: Call): Promise<Carried> {
    return this.#past.toSend(({ token, sent }) => this.#carrying(sent, this.#join(token, until)));
  }

  /** Asks a node for one token in place of many. */
  async #join(token: string, until: number): Promise<string> {
    return (await this.#cluster.send(new Call(this.name, "read", until), `${this.#path}/join`, { token }, "token")).token;
  }
}
