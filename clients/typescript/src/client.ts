// The way in: a cluster's addresses, and how to be let in there.

import { Clock } from "./clock.js";
import { Counter } from "./counters.js";
import { Session } from "./lists.js";
import { Node, type Fetch } from "./node.js";
import { Cluster } from "./retry.js";

export interface ClientOptions {
  // This and a `fetch` that trusts the authority gain a secured cluster. TLS cost the nodes 0.5 to 10% more CPU
  // (docs/performance.md), and the client's cost was not measured. Off, since a node without [tls] speaks no TLS;
  // give them for any node that has it. See journal/security.md.
  /** Sent as a bearer, so every URL must begin with `https://`. */
  credential?: string;
  /** How long a call may take, retries included. */
  deadlineMs?: number;
  /** In place of the global `fetch`. `trusting` from `trellis-client/tls` makes one for a CA file. */
  fetch?: Fetch;
}

export class Client {
  readonly #cluster: Cluster;

  /** `nodes` are URLs such as `http://127.0.0.1:7001`, nearest first. A call goes to the first that works. */
  constructor(nodes: string | readonly string[], options: ClientOptions = {}) {
    const urls = typeof nodes === "string" ? [nodes] : nodes;
    if (urls.length === 0) throw new TypeError("name at least one node");
    const clock = new Clock();
    const toNode = (url: string) => new Node(url, options.fetch ?? fetch, options.credential, clock);
    this.#cluster = new Cluster(urls.map(toNode), clock, options.deadlineMs ?? 15_000);
  }

  /** A fresh id, by the nodes' time once any has answered. Store one before a call that must outlast a crash. */
  newId(): string {
    return this.#cluster.clock.newId();
  }

  /** A session on one list. With the `token` of an earlier one, it carries on from there. */
  session(list: string, { token = "" } = {}): Session {
    return new Session(this.#cluster, "list", list, token);
  }

  counter(name: string, { token = "" } = {}): Counter {
    return new Counter(this.#cluster, "counter", name, token);
  }
}
