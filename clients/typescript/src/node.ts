// One attempt at one node.

import { plainId, type Clock } from "./clock.js";
import { Failed, Oversize } from "./errors.js";
import { Link } from "./link.js";
import { takeSlot } from "./slots.js";
import { sleep } from "./waiting.js";
import { Endpoint, MAX_REQUEST_BYTES, believed, decode, linesOf, sizeOf, type Answer, type Body, type Fetch, type Identity } from "./wire.js";

/** A node sends something on a watch every 15 seconds. */
const WATCH_SILENCE_MS = 20_000;
/** A stream without a slot ends once no list has come for this long, or after `POLL_MS`. It is opened again `POLL_MS` later. */
const LAST_LIST_MS = 100;
const POLL_MS = 1000;
/** Nothing tells how far a long request has come. */
const SLOWEST_BYTES_PER_MS = 10;

export interface Terms {
  timeoutMs: number;
  /** Of the call. A long request or answer may take until then. */
  deadline: number;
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
  async ask<A extends Answer>(path: string, fields: Body | undefined, expected: string, { timeoutMs, deadline, identity, staysUntil }: Terms): Promise<A> {
    const [body, due] = [fields && JSON.stringify(fields), performance.now() + timeoutMs];
    const until = Math.max(due, Math.min(due + (body?.length ?? 0) / SLOWEST_BYTES_PER_MS, deadline));
    // A gateway's own refusal of it would be a doubt, and the call would be repeated without end.
    if (body && body.length > MAX_REQUEST_BYTES / 3 && sizeOf(body) > MAX_REQUEST_BYTES) throw new Oversize();
    const answer = await new Promise<Answer | Failed>((end) => this.#link.start({ path, body, identity, expected, until, deadline, staysUntil, end }));
    if (answer instanceof Failed) throw answer;
    const { id } = answer as Answer & Body;
    if (fields?.id && id !== fields.id && id !== plainId(fields.id)) throw this.crossed();
    return answer as A;
  }

  probe(): void {
    this.#link.pings.probe();
  }

  /** The server-sent events at `path`, before they are believed. They end when `stop` says so, or by throwing `Failed`. */
  async *events(path: string, body: string | undefined, terms: Terms, stop: AbortSignal): AsyncGenerator<Told> {
    const stream = new AbortController();
    const abort = () => stream.abort();
    const within = async <T>(ms: number, promise: Promise<T>) => {
      const timer = setTimeout(abort, ms);
      return promise.finally(() => clearTimeout(timer));
    };
    stop.addEventListener("abort", abort);
    let pollEnds = Infinity;
    try {
      if (stop.aborted) return;
      const mayStay = await takeSlot(this.url, stream.signal);
      const { response, isLabelled } = await within(terms.timeoutMs, this.send(path, body, terms.identity, stream.signal));
      if (!response.ok || !response.body) throw believed(decode(await within(terms.timeoutMs, response.text())), "error", isLabelled);
      for (let lines = linesOf(response), silenceMs = WATCH_SILENCE_MS; performance.now() < pollEnds; ) {
        const { done, value } = await within(silenceMs, lines.next());
        if (done) throw new Failed("unknown", `${this.url} ended the watch`);
        for (const line of value.filter((line) => line.startsWith("data:"))) {
          yield { data: decode(line.slice("data:".length)), isLabelled };
          if (!mayStay) pollEnds = Math.min(pollEnds, performance.now() + (body ? POLL_MS : 0));
        }
        if (pollEnds < Infinity) silenceMs = LAST_LIST_MS;
      }
    } catch (error) {
      if (!stop.aborted && pollEnds === Infinity) throw this.failure(error, stream.signal.aborted);
    } finally {
      stop.removeEventListener("abort", abort);
      abort();
    }
    await sleep(POLL_MS, stop);
    if (!stop.aborted) throw new Failed("unknown", `other tabs hold the connections to ${this.url}`);
  }
}
