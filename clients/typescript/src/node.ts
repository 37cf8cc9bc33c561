// One attempt at one node. All that matters about a failure is whether the request can have had an effect.
//
// Whatever stands between us and the node can give an error of its own, or an old or a stranger's answer. So each request
// has a label, which a node repeats. An answer with another label is never believed, and neither is an error without one.

import { Moment, plainId, randomHex, type Clock } from "./clock.js";
import { Failed, type Code } from "./errors.js";

/** As much of `fetch` as the client uses. */
export type Fetch = (
  url: string,
  request: { method: string; headers: Record<string, string>; body?: string; signal: AbortSignal },
) => Promise<Response>;

export interface Answer {
  token: string;
}

export type Body = { id?: string } & Record<string, unknown>;

/** A node that has failed is the last choice for this long. */
const SHUN_MS = 5000;
/** Its lists then return over this long, since a node that has just restarted cannot take them all at once. */
const RETURN_MS = 20_000;
/** A node sends something on a watch every 15 seconds. */
const WATCH_SILENCE_MS = 20_000;
/** How Node.js names failures to connect. A browser names none, so there every failure leaves a doubt. */
const NEVER_SENT = /^(ECONNREFUSED|ENOTFOUND|EAI_AGAIN|(UND_ERR_)?CONNECT_TIMEOUT)$|CERT|^UNABLE_TO_VERIFY/;

export class Node {
  /** The id of the cluster that answers here, as far as is known. */
  cluster = "";
  readonly #url: string;
  readonly #fetch: Fetch;
  readonly #headers: Record<string, string>;
  readonly #clock: Clock;
  #shunnedUntil = -Infinity;

  constructor(url: string, fetch: Fetch, credential: string | undefined, clock: Clock) {
    if (!/^https?:\/\//.test(url)) throw new TypeError(`${url} must begin with http:// or https://`);
    if (credential && !url.startsWith("https:")) throw new TypeError(`${url} would get the credential without TLS`);
    this.#url = new URL(url).href.replace(/\/$/, "");
    this.#fetch = (url, request) => fetch(url, request);
    this.#headers = credential ? { authorization: `Bearer ${credential.trim()}` } : {};
    this.#clock = clock;
  }

  get isShunned(): boolean {
    return performance.now() < this.#shunnedUntil;
  }

  /** How unwilling a call about `name` is to go here. Every client brings the same names back first. */
  reluctance(name: string): number {
    return Number(this.isShunned) + Number(performance.now() < this.#shunnedUntil + fraction(name) * RETURN_MS);
  }

  /** The answer, which has a token, the field `expected`, and the id of the body if that has one. */
  async ask<A extends Answer>(path: string, body: Body | undefined, expected: string, timeoutMs: number, cluster: string): Promise<A> {
    const [signal, text] = [AbortSignal.timeout(Math.ceil(timeoutMs)), body && JSON.stringify(body)];
    try {
      const { response, isLabelled } = await this.#send(path, text, cluster, signal);
      const answer = parse<A & { id?: string }>(await response.text(), expected, isLabelled);
      if (body?.id && answer.id !== plainId(body.id)) throw new Failed("unknown", `${this.#url} answered another request`);
      return answer;
    } catch (error) {
      throw this.#failure(error, signal.aborted);
    }
  }

  /**
   * The server-sent events at `path`, and `undefined` whenever none has come for `patienceMs()`.
   * They end when `stop` says so, or by throwing `Failed`.
   */
  async *events<A extends Answer>(
    path: string,
    timeoutMs: number,
    cluster: string,
    patienceMs: () => number,
    stop?: AbortSignal,
  ): AsyncGenerator<A | undefined> {
    const stream = new AbortController();
    const abort = () => stream.abort();
    const within = async <T>(ms: number, promise: Promise<T>) => {
      const timer = setTimeout(abort, ms);
      return promise.finally(() => clearTimeout(timer));
    };
    stop?.addEventListener("abort", abort);
    try {
      if (stop?.aborted) return;
      const { response, isLabelled } = await within(timeoutMs, this.#send(path, undefined, cluster, stream.signal));
      if (!response.ok || !response.body) parse(await within(timeoutMs, response.text()), "error", isLabelled);
      const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
      for (let unfinished = ""; ; ) {
        const reading = within(WATCH_SILENCE_MS, reader.read());
        while (!(await settlesWithin(patienceMs(), reading))) yield undefined;
        const { done, value } = await reading;
        if (done) throw new Failed("unknown", `${this.#url} ended the watch`);
        const lines = (unfinished + value).split("\n");
        unfinished = lines.pop()!;
        for (const line of lines) if (line.startsWith("data:")) yield parse<A>(line.slice("data:".length), "list", isLabelled);
      }
    } catch (error) {
      if (!stop?.aborted) throw this.#failure(error, stream.signal.aborted);
    } finally {
      stop?.removeEventListener("abort", abort);
      abort();
    }
  }

  async #send(path: string, body: string | undefined, cluster: string, signal: AbortSignal) {
    const [label, asked] = [randomHex(8), new Moment()];
    const headers = { ...this.#headers, "trellis-request": label, ...(cluster && { "trellis-cluster": cluster }) };
    const request = body
      ? { method: "POST", headers: { ...headers, "content-type": "application/json" }, body }
      : { method: "GET", headers };
    const response = await this.#fetch(this.#url + path, { ...request, signal });
    const [echo, time] = [response.headers.get("trellis-request"), response.headers.get("trellis-time") ?? ""];
    if (echo !== null && echo !== label) {
      await response.body?.cancel();
      throw new Failed("unknown", `${this.#url} answered another request`);
    }
    if (echo) this.cluster = response.headers.get("trellis-cluster") ?? "";
    if (echo && /^\d+$/.test(time)) this.#clock.heard(this.#url, Number(time), asked);
    return { response, isLabelled: echo !== null };
  }

  #failure(error: unknown, timedOut: boolean): Failed {
    if (error instanceof Failed) return error;
    const cause = ((error as Error).cause ?? error) as { code?: unknown };
    const code = typeof cause.code === "string" ? cause.code : undefined;
    // A connection that was reset may only have been stale, and the next attempt will tell.
    const wasReset = code === "ECONNRESET" || code === "EPIPE" || code === "UND_ERR_SOCKET";
    if (timedOut || !wasReset) [this.#shunnedUntil, this.cluster] = [performance.now() + SHUN_MS, ""];
    return code && NEVER_SENT.test(code)
      ? new Failed("no_replica", `cannot connect to ${this.#url} (${code})`)
      : new Failed("unknown", `${this.#url} did not answer (${code ?? cause})`);
  }
}

/** Spreads names evenly from 0 to 1, however alike they are. */
function fraction(name: string): number {
  let hash = 0;
  for (const letter of name) hash = Math.imul((hash >>> 15) ^ hash ^ letter.codePointAt(0)!, 0x9e3779b1);
  return (hash >>> 0) / 2 ** 32;
}

function settlesWithin(ms: number, promise: Promise<unknown>): Promise<boolean> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, Math.max(0, ms), false);
    const settled = () => {
      clearTimeout(timer);
      resolve(true);
    };
    promise.then(settled, settled);
  });
}

function parse<A extends Answer>(text: string, expected: string, isLabelled: boolean): A {
  let answer;
  try {
    answer = JSON.parse(text);
  } catch {
    answer = undefined;
  }
  const { code, message, token, unix_millis } = answer?.error ?? {};
  if (isLabelled && typeof code === "string") throw new Failed(code as Code, message, token, unix_millis);
  if (typeof answer?.token === "string" && expected in answer && !("error" in answer)) return answer;
  throw new Failed("unknown", `the answer is not from Trellis: ${text.slice(0, 100)}`);
}
