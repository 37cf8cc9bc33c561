// What lists and counters share: every request about one carries the session's tokens, and every change an id.

import { Moment } from "./clock.js";
import { Failed, Refused } from "./errors.js";
import type { Answer, Body } from "./node.js";
import { NOTHING_SENT, Past, type Carried, type Place } from "./past.js";
import {
  GLANCE_LASTS_MS,
  HANDED_OVER_AFTER_MS,
  LATE_AFTER_MS,
  splitHandovers,
  type FirstCopy,
  type Handover,
  type Takes,
} from "./repeats.js";
import { Call, type Cluster, type Kind } from "./retry.js";
import { Watch } from "./watch.js";

/**
 * Whose edits an ordered operation sees beyond its session's: those of every region that answers in time,
 * those of every region (or else it is refused), or no one else's.
 */
export type Sync = "reachable" | "all" | "session";

export interface EditOptions {
  /**
   * That of an `Unknown`, or one from `Client.newId` that you stored beforehand. Either way the call may have been made
   * before. So it throws `Unknown` where it would be refused, and a `remove` or `set` takes only what the session has
   * been shown, has added itself, or was opened with.
   */
  id?: string;
}

export interface OrderOptions extends EditOptions {
  // `sync`: "session" cut a claim's p50 from 127-159 ms to 98-148, but can miss others' edits; use it where those do
  // not matter (journal/one-round-trip.md). "all" misses none (wait not measured), but fails while a region is away;
  // use it where a refusal is the lesser harm (journal/succession.md).
  sync?: Sync;
}

export interface Edited {
  id: string;
}

const NUMBERS = ["quantity", "by", "amount", "round"];
const NOTHING_SEEN =
  "under a given id this takes only what the session has seen, which is nothing; " +
  "start from the token that it had before the first call, or read the list if this is the first";
const AFTER_REPLAY =
  "this id is older than the list that a repeated call has shown, so it could take later adds, and it was not sent; " +
  "repeat it first, in a session that starts from its stored token, or make it under a new id if this is the first call";
const ID_AHEAD =
  "the time in this id is still to come, so nobody could tell when a repeat might count twice, and it was not sent; " +
  "if this is the first call, make it under a new id";

/** What precedes an edit leaves it half of its time. */
const halfway = (call: Call) => (performance.now() + call.until) / 2;
const joined = (...tokens: string[]) => tokens.filter(Boolean).join(",") || undefined;

/** Whether it answers a repeated ordered operation, and with a later list than the first answer had. */
function hasLaterList({ list, outcome }: Answer & { list?: { position: number }; outcome?: { position: number } }): boolean {
  return list !== undefined && outcome !== undefined && list.position > outcome.position;
}

export abstract class Subject {
  readonly #cluster: Cluster;
  readonly #kind: "list" | "counter";
  readonly #path: string;
  readonly #past: Past;
  readonly #openedWith: string;
  readonly #handovers: ReadonlyMap<string, Handover>;

  constructor(
    cluster: Cluster,
    kind: "list" | "counter",
    readonly name: string,
    token: string,
  ) {
    if (name === "." || name === "..") throw new Refused("invalid", `a URL cannot carry the name "${name}"`);
    this.#cluster = cluster;
    this.#kind = kind;
    this.#path = `/v1/${kind}s/${encodeURIComponent(name)}`;
    const { plain, handovers } = splitHandovers(token);
    this.#past = new Past(plain);
    this.#openedWith = this.token;
    this.#handovers = handovers;
  }

  /** All that the session has seen. Another process can carry on from it. */
  get token(): string {
    return this.#past.token;
  }

  /** Drops what the session has seen: the way on without edits that are out of reach. `session_lost` does so too. */
  forget(): void {
    this.#past.lose();
  }

  protected edit(verb: string, takes: Takes, fields: Body, { id }: EditOptions): Promise<Edited> {
    return this.#call("edit", id, fields, async (call) => {
      call.first = this.#cluster.firstCopies.get(this.#path, call.id);
      call.handedOver = this.#handovers.get(call.id);
      call.own = this.token;
      call.ownMayWiden = takes !== "nothing" && call.own !== this.#openedWith;
      // Edits are numbered in the order in which they were made, so this comes before anything is awaited.
      const terms = call.first ?? call.handedOver ?? this.#past.placeEdit();
      const { token, sent } = await this.#tokenToSend(call);
      call.own = token;
      call.first ??= await this.#firstCopy(call, takes, terms, fields);
      if (call.isGiven) this.#cluster.firstCopies.remember(this.#path, call.id, call.first);
      try {
        const answer = await this.#send<Edited>(call, sent, `/${verb}`, { ...fields, token }, "id");
        if (takes !== "nothing") this.#cluster.firstCopies.remember(this.#path, call.id, call.first);
        this.#past.takeEditOf(call.first.writer);
        return { id: answer.id };
      } catch (failure) {
        if (call.mayHaveLanded) this.#cluster.firstCopies.remember(this.#path, call.id, call.first);
        throw failure;
      }
    });
  }

  protected decide<A>(verb: string, fields: Body, id?: string): Promise<A> {
    return this.#call("ordered", id, fields, async (call) => {
      const { token, sent } = await this.#tokenToSend(call);
      return this.#send<A>(call, sent, `/${verb}`, { ...fields, token }, "outcome");
    });
  }

  protected show<A>(ordered: boolean): Promise<A> {
    return this.#call("read", undefined, {}, async (call) => {
      const { query, sent } = await this.#query(call);
      return this.#send<A>(call, sent, query + (ordered ? "&ordered=true" : ""), undefined, this.#kind);
    });
  }

  protected lookUp<O>(id: string): Promise<O> {
    return this.#call("read", id, {}, async (call) => {
      const { query, sent } = await this.#query(call);
      const rest = `/outcomes/${encodeURIComponent(id)}${query}`;
      return (await this.#send<{ outcome: O }>(call, sent, rest, undefined, "outcome")).outcome;
    });
  }

  protected follow<E extends Answer & { list: unknown }>(stop?: AbortSignal): Watch<E> {
    const opening = async (call: Call) => {
      const { query, sent } = await this.#query(call);
      return { path: `${this.#path}/watch${query}`, sent };
    };
    return new Watch(this.#cluster, this.name, this.#past, opening, stop);
  }

  /** However a call fails, what its caller is told depends on all its attempts, and on whose id it has. */
  async #call<A>(kind: Kind, id: string | undefined, fields: Body, perform: (call: Call) => Promise<A>): Promise<A> {
    const call = this.#cluster.begin(this.name, kind, id);
    try {
      // JSON has `null` for `NaN`, and a node would take that for an amount that is left out.
      const flawed = NUMBERS.find((name) => name in fields && !Number.isSafeInteger(fields[name]));
      if (flawed) throw new Failed("invalid", `give \`${flawed}\` as a whole number, not ${String(fields[flawed])}`);
      return await perform(call);
    } catch (failure) {
      throw call.error(failure);
    }
  }

  async #firstCopy(call: Call, takes: Takes, place: Place | Handover, fields: Body): Promise<FirstCopy> {
    const { clock } = this.#cluster;
    if (takes === "all" && !call.isGiven) call.found = await this.#find(call, fields.item);
    const seen = "hasManyShown" in place ? await this.#seenBefore(call, takes, place) : place.seen;
    const first = { writer: place.writer, number: place.number, made: call.made, takes, seen };
    if (!clock.isChecked) {
      // Another process goes by the time in the id to stop a repeat, so that must be the nodes' time.
      const asking = new Call(this.name, "read", call.until);
      asking.precedesEdit = true;
      await this.#cluster.send(asking, `${this.#path}/join`, { token: "" }, "token");
    }
    if (call.isGiven) {
      if (clock.isAhead(call.id)) throw new Failed("invalid", ID_AHEAD);
      const [byId, byDevice] = [clock.momentOf(call.id), call.handedOver?.made];
      first.made = byDevice && byDevice.ageMs > byId.ageMs ? byDevice : byId;
      // It always counts as late, since both times may be from a device that is fast.
      if (call.handedOver && first.made.ageMs < HANDED_OVER_AFTER_MS) first.made = new Moment(Date.now() - HANDED_OVER_AFTER_MS);
    }
    if (call.isGiven && !call.handedOver && takes !== "nothing") {
      // Its first terms are not known, so it could take what was added since it was first made.
      const [{ ageMs }, { replayed }] = [first.made, this.#past];
      if (replayed && ageMs > replayed.ageMs + LATE_AFTER_MS) throw new Failed("invalid", AFTER_REPLAY);
      if (takes === "part" && seen === undefined && ageMs > LATE_AFTER_MS) throw new Failed("invalid", NOTHING_SEEN);
    }
    return first;
  }

  /** The token for the edit's copies that leave again, or late. */
  async #seenBefore(call: Call, takes: Takes, place: Place): Promise<string | undefined> {
    const { own } = call;
    if (takes === "nothing") return undefined;
    if (place.shown || place.hasManyShown) return place.shown ?? own;
    if (!call.isGiven) return takes === "all" ? call.found : joined(own, await this.#glance(halfway(call), GLANCE_LASTS_MS));
    // Reading now could show what was added after the first copy, so the caller's word is all that there is.
    if (takes === "all" && !(own && (place.resumed || place.hasEdited))) throw new Failed("invalid", NOTHING_SEEN);
    return place.resumed;
  }

  async #send<A>(call: Call, sent: number, rest: string, body: Body | undefined, expected: string): Promise<A> {
    const answer = await this.#carrying(sent, this.#cluster.send<A & Answer>(call, this.#path + rest, body, expected));
    if (call.isGiven && hasLaterList(answer)) this.#past.replayed = new Moment();
    // With `only_seen` the request did not carry the session's tokens, so its answer need not cover them.
    await this.#past.answered(call.onlySeen ? NOTHING_SENT : sent, answer.token, "list" in answer);
    return answer;
  }

  async #carrying<A>(sent: number, request: Promise<A>): Promise<A> {
    try {
      return await request;
    } catch (failure) {
      if (failure instanceof Failed && failure.code === "session_lost") this.#past.lose(sent);
      throw failure;
    }
  }

  async #query(call: Call): Promise<{ query: string; sent: number }> {
    const { token, sent } = await this.#tokenToSend(call);
    return { query: `?token=${encodeURIComponent(token)}`, sent };
  }

  #tokenToSend({ until }: Call): Promise<Carried> {
    return this.#past.toSend(({ token, sent }) => this.#carrying(sent, this.#askAside(until, "/join", { token }, "token")));
  }

  /**
   * A token for what a new `remove` or `set` is to take: all that the session and some replica have.
   *
   * A replica that will not show the list still takes an edit, whose token serves as well. If that fails too, the call
   * goes on with what the session has seen. With nothing at all it fails, since it could take nothing.
   */
  async #find(call: Call, item: unknown): Promise<string | undefined> {
    const until = call.own ? halfway(call) : call.until;
    let found = await this.#glance(halfway(call), 0);
    if (!found && (!call.own || performance.now() < until)) {
      try {
        const nothing = new Call(this.name, "edit", until);
        found = (await this.#cluster.send(nothing, `${this.#path}/change`, { item, by: 0 }, "id")).token;
      } catch (failure) {
        if (!call.own) throw failure;
      }
    }
    return joined(call.own, found);
  }

  /** The token of the list at some replica, or nothing. The read carries no token, so that it waits for nothing. */
  #glance(until: number, maxAgeMs: number): Promise<string> {
    return this.#past.glance(() => this.#askAside(until, "", undefined, "list").catch(() => ""), maxAgeMs);
  }

  /** The token from a request of which the caller is told nothing. */
  async #askAside(until: number, rest: string, body: Body | undefined, expected: string): Promise<string> {
    return (await this.#cluster.send(new Call(this.name, "read", until), this.#path + rest, body, expected)).token;
  }
}
