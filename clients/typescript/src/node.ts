// One attempt at one node. All that matters about a failure is whether the request can have arrived.

import type { RefusalCode } from "./errors.js";

/** As much of `fetch` as the client uses. */
export type Fetch = (
  url: string,
  request: { method: string; headers: Record<string, string>; body?: string; signal: AbortSignal },
) => Promise<Response>;

export interface Answer {
  token: string;
}

/** A node that has failed is the last choice for this long. */
const SHUN_MS = 5000;
/** Its lists then return over this long, since a node that has just restarted cannot take them all at once. */
const RETURN_MS = 20_000;
/** A node sends something on a watch every 15 seconds. */
const WATCH_SILENCE_MS = 20_000;
/** How Node.js names failures to connect. A browser names none, so there every failure leaves a doubt. */
const NEVER_SENT = /^(ECONNREFUSED|ENOTFOUND|EAI_AGAIN|UND_ERR_CONNECT_TIMEOUT)$|CERT|^UNABLE_TO_VERIFY/;

/** Every code but `unknown` means that this attempt had no effect. */
export class Failed extends Error {
  constructor(
    readonly code: RefusalCode | "unknown",
    message: string,
  ) {
    super(message);
  }
}

export class Node {
  readonly #url: string;
  readonly #fetch: Fetch;
  readonly #headers: Record<string, string>;
  #shunnedUntil = -Infinity;

  constructor(url: string, fetch: Fetch, credential: string | undefined) {
    if (!/^https?:\/\//.test(url)) throw new TypeError(`${url} must begin with http:// or https://`);
    this.#url = new URL(url).href.replace(/\/$/, "");
    this.#fetch = (url, request) => fetch(url, request);
    this.#headers = credential ? { authorization: `Bearer ${credential.trim()}` } : {};
  }

  get isShunned(): boolean {
    return performance.now() < this.#shunnedUntil;
  }

  /** How unwilling a call about `name` is to go here. Every client brings the same names back first. */
  reluctance(name: string): number {
    return Number(this.isShunned) + Number(performance.now() < this.#shunnedUntil + fraction(name) * RETURN_MS);
  }

  async ask<A extends Answer>(path: string, body: object | undefined, timeoutMs: number): Promise<A> {
    const signal = AbortSignal.timeout(Math.ceil(timeoutMs));
    const headers = this.#headers;
    const request = body
      ? { method: "POST", headers: { ...headers, "content-type": "application/json" }, body: JSON.stringify(body) }
      : { method: "GET", headers };
    try {
      return parse<A>(await (await this.#fetch(this.#url + path, { ...request, signal })).text());
    } catch (error) {
      throw this.#failure(error, signal.aborted);
    }
  }

  /** The server-sent events at `path`. They end when `stop` says so, or by throwing `Failed`. */
  async *events<A extends Answer>(path: string, timeoutMs: number, stop?: AbortSignal): AsyncGenerator<A> {
    const stream = new AbortController();
    const abort = () => stream.abort();
    const within = async <T>(ms: number, promise: Promise<T>) => {
      const timer = setTimeout(abort, ms);
      return promise.finally(() => clearTimeout(timer));
    };
    stop?.addEventListener("abort", abort);
    try {
      const request = { method: "GET", headers: this.#headers, signal: stream.signal };
      const response = await within(timeoutMs, this.#fetch(this.#url + path, request));
      if (!response.ok || !response.body) parse(await within(timeoutMs, response.text()));
      const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
      for (let unfinished = ""; ; ) {
        const { done, value } = await within(WATCH_SILENCE_MS, reader.read());
        if (done) throw new Failed("unknown", `${this.#url} ended the watch`);
        const lines = (unfinished + value).split("\n");
        unfinished = lines.pop()!;
        for (const line of lines) if (line.startsWith("data:")) yield parse<A>(line.slice("data:".length));
      }
    } catch (error) {
      if (!stop?.aborted) throw this.#failure(error, stream.signal.aborted);
    } finally {
      stop?.removeEventListener("abort", abort);
      abort();
    }
  }

  #failure(error: unknown, timedOut: boolean): Failed {
    if (error instanceof Failed) return error;
    const cause = ((error as Error).cause ?? error) as { code?: unknown };
    const code = typeof cause.code === "string" ? cause.code : undefined;
    // A connection that was reset may only have been stale, and the next attempt will tell.
    const wasReset = code === "ECONNRESET" || code === "EPIPE" || code === "UND_ERR_SOCKET";
    if (timedOut || !wasReset) this.#shunnedUntil = performance.now() + SHUN_MS;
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

function parse<A extends Answer>(text: string): A {
  let answer;
  try {
    answer = JSON.parse(text);
  } catch {
    answer = undefined;
  }
  if (typeof answer?.token === "string") return answer;
  if (typeof answer?.error?.code === "string") throw new Failed(answer.error.code, answer.error.message);
  // A proxy's own error page says nothing of what became of the request.
  throw new Failed("unknown", `the answer is not from Trellis: ${text.slice(0, 100)}`);
}
