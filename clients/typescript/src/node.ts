// One attempt at one node.

import { plainId, type Clock } from "./clock.js";
import { Failed } from "./errors.js";
import { Link } from "./link.js";
import { settlesWithin } from "./waiting.js";
import { Endpoint, believed, decode, linesOf, type Answer, type Body, type Fetch, type Identity } from "./wire.js";

/** A node sends something on a watch every 15 seconds. */
const WATCH_SILENCE_MS = 20_000;

export interface Terms {
  timeoutMs: number;
  identity: Identity;
  /** From then on the attempt ends if the node is silent. */
  staysUntil: number;
}

interface Told {
  data: unknown;
  isLabelled: boolean;
}

export class Node extends Endpoint {
  readonly #link: Link;

  constructor(url: string, fetch: Fetch, hasCredential: boolean, clock: Clock, patienceMs: number) {
    super(url, fetch, hasCredential, clock);
    this.#link = new Link(this, patienceMs);
  }

  /** The answer, which has a token, the field `expected`, and the id of the body if that has one. */
  async ask<A extends Answer>(path: string, fields: Body | undefined, expected: string, { timeoutMs, identity, staysUntil }: Terms): Promise<A> {
    const [body, until] = [fields && JSON.stringify(fields), performance.now() + timeoutMs];
    const answer = await new Promise<Answer | Failed>((end) => this.#link.start({ path, body, identity, expected, until, staysUntil, end }));
    if (answer instanceof Failed) throw answer;
    const { id } = answer as Answer & Body;
    if (fields?.id && id !== fields.id && id !== plainId(fields.id)) throw this.crossed();
    return answer as A;
  }

  probe(): void {
    this.#link.pings.probe();
  }

  /**
   * The server-sent events at `path`, and `undefined` whenever none has come for `patienceMs()`.
   * They end when `stop` says so, or by throwing `Failed`.
   */
  async *events<A extends Answer>(path: string, terms: Terms, patienceMs: () => number, stop?: AbortSignal): AsyncGenerator<A | undefined> {
    for await (const told of this.stream(path, undefined, terms, patienceMs, stop)) {
      const event = told && believed(told.data, "list", told.isLabelled);
      if (event instanceof Failed) throw event;
      yield event as A | undefined;
    }
  }

  /** The same, before they are believed. */
  async *stream(path: string, body: string | undefined, terms: Terms, patienceMs: () => number, stop?: AbortSignal): AsyncGenerator<Told | undefined> {
    const stream = new AbortController();
    const abort = () => stream.abort();
    const within = async <T>(ms: number, promise: Promise<T>) => {
      const timer = setTimeout(abort, ms);
      return promise.finally(() => clearTimeout(timer));
    };
    stop?.addEventListener("abort", abort);
    try {
      if (stop?.aborted) return;
      const { response, isLabelled } = await within(terms.timeoutMs, this.send(path, body, terms.identity, stream.signal));
      if (!response.ok || !response.body) throw believed(decode(await within(terms.timeoutMs, response.text())), "error", isLabelled);
      for (const lines = linesOf(response); ; ) {
        const reading = within(WATCH_SILENCE_MS, lines.next());
        while (!(await settlesWithin(patienceMs(), reading))) {
          if (terms.staysUntil <= performance.now() && this.health.isSilent) throw this.unanswered("it answers no ping");
          yield undefined;
        }
        const { done, value } = await reading;
        if (done) throw new Failed("unknown", `${this.url} ended the watch`);
        for (const line of value.filter((line) => line.startsWith("data:"))) {
          yield { data: decode(line.slice("data:".length)), isLabelled };
        }
      }
    } catch (error) {
      if (!stop?.aborted) throw this.failure(error, stream.signal.aborted);
    } finally {
      stop?.removeEventListener("abort", abort);
      abort();
    }
  }
}
