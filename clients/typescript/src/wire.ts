// How requests and answers are written.
//
// Whatever stands between us and the node can give an error of its own, or an old or a stranger's answer. So each request
// has a label, which a node repeats. An answer with another label is never believed, and neither is an error without one.

import { Moment, randomHex, type Clock } from "./clock.js";
import { Failed, type Code } from "./errors.js";
import { Health } from "./health.js";

/** As much of `fetch` as the client uses. */
export type Fetch = (
  url: string,
  request: { method: string; headers: Record<string, string>; body?: string; signal: AbortSignal },
) => Promise<Response>;

export interface Answer {
  token: string;
}

export type Body = { id?: string } & Record<string, unknown>;

/** What a request says about its client. */
export interface Identity {
  cluster: string;
  credential: string;
}

export const MAX_REQUEST_BYTES = 1 << 20;
export const IS_BROWSER = typeof navigator !== "undefined" && !/^Node\.js/.test(navigator.userAgent);

/** How Node.js names failures to connect. A browser names none, so there every failure leaves a doubt. */
const NEVER_SENT = /^(ECONNREFUSED|ENOTFOUND|EAI_AGAIN|(UND_ERR_)?CONNECT_TIMEOUT)$|CERT|^UNABLE_TO_VERIFY/;

/** The answers that are about no single list. */
const WITHOUT_TOKEN = ["names", "receipts"];

/** A node's address, and what the heads of its responses have told. */
export class Endpoint {
  /** The id of the cluster that answers here, as far as is known. */
  cluster = "";
  /** How many that cluster has. */
  regions = 0;
  readonly url: string;
  readonly health = new Health();
  readonly #fetch: Fetch;
  readonly #clock: Clock;

  constructor(url: string, fetch: Fetch, hasCredential: boolean, clock: Clock) {
    if (!/^https?:\/\//.test(url)) throw new TypeError(`${url} must begin with http:// or https://`);
    if (hasCredential && !url.startsWith("https:")) throw new TypeError(`${url} would get the credential without TLS`);
    this.url = new URL(url).href.replace(/\/$/, "");
    this.#fetch = (url, request) => fetch(url, request);
    this.#clock = clock;
  }

  /** A GET, unless it has a body. */
  async send(path: string, body: string | undefined, { cluster, credential }: Identity, signal: AbortSignal) {
    const [label, asked] = [randomHex(8), new Moment()];
    const headers: Record<string, string> = { "trellis-request": label };
    if (cluster) headers["trellis-cluster"] = cluster;
    if (credential) headers["authorization"] = `Bearer ${credential}`;
    if (body) headers["content-type"] = "application/json";
    const response = await this.#fetch(this.url + path, { method: body ? "POST" : "GET", headers, body, signal });
    this.health.heard(asked.ageMs);
    const [echo, time] = [response.headers.get("trellis-request"), response.headers.get("trellis-time") ?? ""];
    if (echo !== null && echo !== label) {
      await response.body?.cancel();
      throw this.crossed();
    }
    if (echo) this.cluster = response.headers.get("trellis-cluster") ?? "";
    if (echo) this.regions = Number(response.headers.get("trellis-regions")) || 0;
    if (echo && /^\d+$/.test(time)) this.#clock.heard(this.url, Number(time), asked);
    return { response, isLabelled: echo !== null };
  }

  /** It has no headers, so that a browser need not ask for leave first. */
  async ping(signal: AbortSignal): Promise<void> {
    const asked = new Moment();
    await (await this.#fetch(`${this.url}/livez`, { method: "GET", headers: {}, signal })).text();
    this.health.heard(asked.ageMs);
  }

  /** The id of the cluster that answers here, if one does. */
  askForCluster(signal: AbortSignal): Promise<string> {
    const asking = this.send("/livez", undefined, { cluster: "", credential: "" }, signal);
    return asking.then(({ response }) => response.text()).then(() => this.cluster, () => "");
  }

  crossed(): Failed {
    return new Failed("unknown", `${this.url} answered another request`);
  }

  /** What an error of `fetch` amounts to. */
  failure(error: unknown, timedOut: boolean): Failed {
    if (error instanceof Failed) return error;
    const cause = ((error as Error).cause ?? error) as { code?: unknown };
    const code = typeof cause.code === "string" ? cause.code : undefined;
    // A connection that was reset may only have been stale, and the next attempt will tell.
    const wasReset = code === "ECONNRESET" || code === "EPIPE" || code === "UND_ERR_SOCKET";
    if (timedOut || !wasReset) this.shun();
    return code && NEVER_SENT.test(code) ? new Failed("no_replica", `cannot connect to ${this.url} (${code})`) : this.unanswered(`${code ?? cause}`);
  }

  unanswered(why: string): Failed {
    return new Failed("unknown", `${this.url} did not answer (${why})`);
  }

  shun(): void {
    this.health.shun();
    this.cluster = "";
  }
}

/** A body's text, as much at a time as has come. */
export async function* piecesOf({ body }: Response): AsyncGenerator<string, void> {
  if (!body) return;
  const [reader, decoder] = [body.getReader(), new TextDecoder()];
  for (let read = await reader.read(); !read.done; read = await reader.read()) yield decoder.decode(read.value, { stream: true });
}

/** The whole lines of a body, as many at a time as have come. */
export async function* linesOf(response: Response): AsyncGenerator<string[], void> {
  let unfinished = "";
  for await (const piece of piecesOf(response)) {
    const lines = piece.split("\n");
    lines[0] = unfinished + lines[0];
    unfinished = lines.pop()!;
    yield lines;
  }
}

export const sizeOf = (text: string): number => new TextEncoder().encode(text).length;

export function decode(text: string): unknown {
  try {
    return JSON.parse(text);
  } catch {
    return text;
  }
}

/** The answer, if it has the field `expected`. Else the failure that it amounts to. */
export function believed(told: unknown, expected: string, isLabelled: boolean): Answer | Failed {
  const answer = told as { token?: unknown; error?: { code?: Code; message: string; token?: string; unix_millis?: number } } | null;
  const error = answer?.error;
  if (isLabelled && typeof error?.code === "string") return new Failed(error.code, error.message, error.token, error.unix_millis);
  const hasItsToken = typeof answer?.token === "string" || WITHOUT_TOKEN.includes(expected);
  if (hasItsToken && answer && typeof answer === "object" && expected in answer && !("error" in answer)) return answer as Answer;
  return new Failed("unknown", `the answer is not from Trellis: ${JSON.stringify(told ?? null).slice(0, 100)}`);
}
