// One list's events from one node. They are read as they come, and only the latest is kept for a slow caller.

import { Failed } from "./errors.js";
import type { Node, Terms } from "./node.js";
import { sleep } from "./waiting.js";
import { believed, type Answer } from "./wire.js";

/** A node sends a list at most this often. */
const MAX_AWAY_MS = 20;

export class Stream {
  #event?: Answer;
  #failure?: unknown;
  #waking?: AbortController;

  /** `close` ends whatever feeds it. */
  constructor(
    readonly node: Node,
    readonly close: () => void,
  ) {}

  tell(event: Answer | Failed): void {
    if (event instanceof Failed) return this.fail(event);
    this.#event = event;
    this.#waking?.abort();
  }

  fail(failure: unknown): void {
    this.#failure ??= failure;
    this.#waking?.abort();
    this.close();
  }

  /** Gives `undefined` whenever no event has come for `patienceMs()`. They end when `stop` says so, or by throwing `Failed`. */
  async *events<A extends Answer>({ staysUntil }: Terms, patienceMs: () => number, stop?: AbortSignal): AsyncGenerator<A | undefined> {
    const end = () => this.fail(undefined);
    stop?.addEventListener("abort", end);
    try {
      for (let awayMs = 0; !stop?.aborted; ) {
        if (!this.#event && !this.#failure) await sleep(patienceMs(), (this.#waking = new AbortController()).signal);
        // A caller that has kept the thread busy may have left many more unread.
        if (this.#event && awayMs > MAX_AWAY_MS) await sleep(0);
        const event = this.#event;
        this.#event = undefined;
        if (stop?.aborted) return;
        if (!event && this.#failure) throw this.#failure;
        if (!event && staysUntil <= performance.now() && this.node.health.isSilent) throw this.node.unanswered("it answers no ping");
        const left = performance.now();
        yield event as A | undefined;
        awayMs = performance.now() - left;
      }
    } finally {
      stop?.removeEventListener("abort", end);
      this.close();
    }
  }
}

/** A stream on a connection of its own. */
export function ownStream(node: Node, path: string, terms: Terms, onClose: () => void): Stream {
  const reading = new AbortController();
  reading.signal.addEventListener("abort", onClose);
  const stream = new Stream(node, () => reading.abort());
  const read = async () => {
    for await (const { data, isLabelled } of node.events(path, undefined, terms, reading.signal)) stream.tell(believed(data, "list", isLabelled));
  };
  read().catch((failure: unknown) => stream.fail(failure));
  return stream;
}
