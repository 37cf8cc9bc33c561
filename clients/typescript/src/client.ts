// The way in: a cluster's addresses, and how to be let in there.

import { Clock } from "./clock.js";
import { Counter } from "./counters.js";
import { Credentials, type Credential } from "./credentials.js";
import { feedPage, type Feed, type FeedOptions } from "./feed.js";
import { Session } from "./lists.js";
import { Node } from "./node.js";
import { checkOptions } from "./options.js";
import { Cluster } from "./retry.js";
import { followAll, type News } from "./watches.js";
import type { Answer, Fetch } from "./wire.js";

export interface ClientOptions {
  // This and a `fetch` that trusts the authority gain a secured cluster. TLS cost the nodes 0.5 to 10% more CPU,
  // and the client's cost was not measured. Off, since a node without [tls] speaks no TLS;
  // give them for any node that has it. See journal/security.md.
  /**
   * Sent as a bearer, so every URL must begin with `https://`.
   * A function is called before the first request, and whenever a node says `unauthenticated`.
   */
  credential?: Credential;
  /** How long a call may take, retries included. */
  deadlineMs?: number;
  /** How long a node may leave a ping unanswered, beyond its round trip, before calls go elsewhere. */
  patienceMs?: number;
  /** In place of the global `fetch`. `trusting` from `trellis-client/tls` makes one for a CA file. */
  fetch?: Fetch;
}

type SessionOptions = { token?: string; copies?: number };
const OF_SESSIONS = ["token", "copies"];

export class Client {
  readonly #cluster: Cluster;

  /** `nodes` are URLs such as `http://127.0.0.1:7001`, nearest first. A call goes to the first that works. */
  constructor(nodes: string | readonly string[], options: ClientOptions = {}) {
    checkOptions(options, ["credential", "deadlineMs", "patienceMs", "fetch"]);
    const urls = typeof nodes === "string" ? [nodes] : nodes;
    if (urls.length === 0) throw new TypeError("name at least one node");
    const clock = new Clock();
    const toNode = (url: string) => new Node(url, options.fetch ?? fetch, Boolean(options.credential), clock, options.patienceMs ?? 100);
    const deadlineMs = options.deadlineMs ?? 15_000;
    this.#cluster = new Cluster(urls.map(toNode), clock, new Credentials(options.credential ?? "", deadlineMs), deadlineMs);
  }

  /** A fresh id, by the nodes' time once any has answered. Store one before a call that must outlast a crash. */
  newId(): string {
    return this.#cluster.clock.newId();
  }

  /** The time in Unix milliseconds: the nodes', if this device's clock is over 5 s from it. */
  now(): number {
    return this.#cluster.clock.now();
  }

  // Two copies let an edit outlive its region's disk. Off, since each edit then waits a round trip to the nearest
  // region; use it where losing an edit matters more than that wait. See journal/two-copies.md.
  /**
   * A session on one list. With the `token` of an earlier one, it carries on from there. With `copies: 2`, its edits are
   * answered once a second region has them on disk, or else after at most a second. Each answer's `copies` says which.
   */
  session(list: string, options: SessionOptions = {}): Session {
    const { token = "", copies = 1 } = checkOptions(options, OF_SESSIONS);
    return new Session(this.#cluster, "list", list, token, copies);
  }

  /** Every list that is not empty, once, in any order. It asks every shard, so it is for tools. */
  async *names(prefix = ""): AsyncGenerator<string, void> {
    for (const query = new URLSearchParams({ prefix }); ; ) {
      const call = this.#cluster.begin(prefix, "read");
      const asking = this.#cluster.send<Answer & { names: string[]; next?: string }>(call, `/v1/lists?${query}`, undefined, "names");
      const { names, next } = await asking.catch((failure: unknown) => Promise.reject(call.error(failure)));
      yield* names;
      if (next === undefined) return;
      query.set("after", next);
    }
  }

  /** The next receipts of all lists: each at least once, and in order for each list. */
  async receipts(options: FeedOptions = {}): Promise<Feed> {
    return feedPage(this.#cluster, checkOptions(options, ["cursor", "part", "waitSeconds"]));
  }

  /** Follows up to 1,000 lists on one connection, each as its session's `watch` does, until `signal` aborts. It outlasts any outage. */
  watch(sessions: Iterable<Session>, { signal }: { signal?: AbortSignal } = {}): AsyncGenerator<News, void> {
    return followAll(this.#cluster, [...sessions], signal);
  }

  counter(name: string, options: SessionOptions = {}): Counter {
    const { token = "", copies = 1 } = checkOptions(options, OF_SESSIONS);
    return new Counter(this.#cluster, "counter", name, token, copies);
  }
}
