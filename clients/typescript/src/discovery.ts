// Which cluster a client keeps to: the one that answers at most of its addresses, until another replaces it.

import { Failed } from "./errors.js";
import { settlesWithin } from "./waiting.js";
import type { Endpoint } from "./wire.js";

const POLL_MS = 3000;
/** How long the other addresses have to outvote the first that answers, unless that has only one region, as a rehearsal often has. */
const VOTE_MS = 700;

/** What a client, or an edit that it has stored, remembers of its cluster. The id is empty before any has answered. */
export interface KnownCluster {
  readonly id: string;
  readonly regions: number;
}

export const NO_CLUSTER: KnownCluster = { id: "", regions: 0 };

/** A much smaller cluster may be a rehearsal, even if it answers at a client's only address. */
export function canReplace(cluster: KnownCluster, old: KnownCluster): boolean {
  return !old.regions || 2 * cluster.regions > old.regions;
}

export function replaced(): Failed {
  return new Failed("session_lost", "another cluster has replaced the one that this call was meant for; read the list");
}

export class Discovery {
  /** Some call has been answered. If there is still no id, a gateway drops it, and no poll would learn it. */
  hasAnswer = false;
  #own = NO_CLUSTER;
  #isVoting = false;
  #polling?: Promise<void>;

  constructor(readonly nodes: readonly Endpoint[]) {}

  get current(): KnownCluster {
    const others = this.nodes.filter(({ cluster }) => cluster && cluster !== this.#own.id);
    const [node] = others.sort((one, other) => this.#votes(other.cluster) - this.#votes(one.cluster) || other.regions - one.regions);
    if (!node) return this.#own;
    const [leader, isFirst] = [{ id: node.cluster, regions: node.regions }, !(this.#own.id || this.#isVoting)];
    if (isFirst || (this.#hasMajority(leader.id) && canReplace(leader, this.#own))) this.#own = leader;
    return this.#own;
  }

  /**
   * The id to name in a request. If that is not the cluster that something was `storedFor`, this throws `session_lost`
   * if another has replaced it, and else `no_replica`.
   */
  async find(until: number, storedFor = ""): Promise<string> {
    let own = this.current.id;
    if (!own && !this.hasAnswer && this.nodes.length > 1) own = await this.#poll(until);
    if (!own || !storedFor || own === storedFor) return own || storedFor;
    if ((own = await this.#poll(until)) === storedFor) return own;
    if (this.#hasMajority(own)) throw replaced();
    throw new Failed("no_replica", `cluster ${storedFor} is out of reach, and ${own} answers instead; try again later`);
  }

  /** Concurrent calls share a poll, and each keeps half of its time for itself. */
  async #poll(until: number): Promise<string> {
    this.#isVoting ||= !this.#polling;
    this.#polling ??= this.#askAll().finally(() => (this.#polling = undefined));
    await settlesWithin(Math.min(POLL_MS, (until - performance.now()) / 2), this.#polling);
    this.#isVoting = false;
    return this.current.id;
  }

  async #askAll(): Promise<void> {
    const [stop, asked, told] = [new AbortController(), new Set<Promise<void>>(), [] as string[]];
    for (const node of this.nodes) {
      const asking: Promise<void> = node.askForCluster(stop.signal).then((id) => {
        asked.delete(asking);
        if (id) told.push(id);
      });
      asked.add(asking);
    }
    const isDecided = () => told.some((id) => 2 * told.filter((other) => other === id).length > this.nodes.length);
    let until = performance.now() + POLL_MS;
    while (asked.size > 0 && !isDecided() && (await settlesWithin(until - performance.now(), Promise.race(asked)))) {
      if (this.nodes.some(({ cluster, regions }) => told.includes(cluster) && regions !== 1)) until = Math.min(until, performance.now() + VOTE_MS);
    }
    stop.abort();
  }

  #votes(id: string): number {
    return this.nodes.filter(({ cluster }) => cluster === id).length;
  }

  #hasMajority(id: string): boolean {
    return id !== "" && 2 * this.#votes(id) > this.nodes.length;
  }
}
