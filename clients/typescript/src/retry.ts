// Which node to try next, and when to stop. Every attempt of a call goes under one id, so none counts twice.

import { Refused, Unknown } from "./errors.js";
import { Failed, type Answer, type Node } from "./node.js";

export type Effect = "none" | "edit" | "ordered";

const FINAL = new Set<Failed["code"]>([
  "invalid",
  "unauthenticated",
  "forbidden",
  "not_found",
  "id_reused",
  "id_expired",
  "too_large",
  "session_lost",
]);
/** Another node may well serve what one has failed with these. */
const LOCAL = new Set<Failed["code"]>(["unknown", "no_majority", "behind", "no_replica", "disk_full"]);
/** A node answers within five seconds, if only with `unknown`. */
const ATTEMPT_MS = 6000;
/** More would turn an overload into a storm of retries. */
const ATTEMPTS_WHEN_OVERLOADED = 3;
const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 1000;

const sleep = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** The attempts of one call so far. */
class Attempts {
  node: Node;
  readonly #until: number;
  readonly #tried = new Set<Node>();
  #count = 0;
  #inDoubt = false;

  constructor(
    readonly cluster: Cluster,
    readonly name: string,
    readonly effect: Effect = "none",
    readonly id = "",
  ) {
    this.node = this.#best(cluster.nodes);
    this.#until = performance.now() + cluster.deadlineMs;
  }

  get timeoutMs(): number {
    return Math.max(1, Math.min(ATTEMPT_MS, this.#until - performance.now()));
  }

  /** Resolves when it is time to try `node`, or throws the call's error. */
  async failed(failure: unknown): Promise<void> {
    if (!(failure instanceof Failed)) throw failure;
    const { code } = failure;
    this.#count += 1;
    this.#inDoubt ||= code === "unknown" && this.effect !== "none";
    this.#tried.add(this.node);
    if (FINAL.has(code) || performance.now() >= this.#until) throw this.#error(failure);
    // Only the node that has the first copy of a `remove` or a `set` is sure to recognise the second.
    const stays = this.effect === "edit" && code === "unknown" && !this.node.isShunned;
    const untried = this.cluster.nodes.filter((node) => !this.#tried.has(node));
    if (LOCAL.has(code) && untried.length > 0 && !stays) {
      this.node = this.#best(untried);
      return;
    }
    const mayPass = code === "unknown" || (code === "overloaded" && this.#count < ATTEMPTS_WHEN_OVERLOADED);
    const pause = Math.min(FIRST_PAUSE_MS * 2 ** this.#count, LONGEST_PAUSE_MS) * (0.5 + Math.random() / 2);
    if (!(mayPass || this.#inDoubt) || performance.now() + pause >= this.#until) throw this.#error(failure);
    await sleep(pause);
    if (LOCAL.has(code) && !stays) {
      this.#tried.clear();
      this.node = this.#best(this.cluster.nodes);
    }
  }

  #best(nodes: readonly Node[]): Node {
    return nodes.reduce((best, node) => (node.reluctance(this.name) < best.reluctance(this.name) ? node : best));
  }

  #error({ code, message }: Failed): Error {
    // A refusal of a later attempt does not undo an earlier one.
    if (this.#inDoubt) return new Unknown(this.id, `${code}: ${message}`);
    return new Refused(code === "unknown" ? "no_replica" : code, message);
  }
}

export class Cluster {
  constructor(
    readonly nodes: readonly Node[],
    readonly deadlineMs: number,
  ) {}

  async call<A extends Answer>(name: string, path: string, body?: { id: string }, effect?: Effect): Promise<A> {
    const attempts = new Attempts(this, name, effect, body?.id);
    for (;;) {
      try {
        return await attempts.node.ask<A>(path, body, attempts.timeoutMs);
      } catch (failure) {
        await attempts.failed(failure);
      }
    }
  }

  /** The events of one stream after another, each opened at what `path` then gives. */
  async *follow<A extends Answer>(name: string, path: () => Promise<string>, stop?: AbortSignal): AsyncGenerator<A> {
    let attempts = new Attempts(this, name);
    while (!stop?.aborted) {
      const opening = await path();
      if (stop?.aborted) return;
      let wasServed = false;
      try {
        for await (const event of attempts.node.events<A>(opening, attempts.timeoutMs, stop)) {
          wasServed = true;
          yield event;
        }
      } catch (failure) {
        if (wasServed) {
          await sleep(FIRST_PAUSE_MS);
          attempts = new Attempts(this, name);
        } else {
          await attempts.failed(failure);
        }
      }
    }
  }
}
