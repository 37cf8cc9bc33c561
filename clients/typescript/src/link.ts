// The attempts that are under way at one node. All that matters about a failure is whether the request has left.
//
// A few leave singly. Beyond that they are gathered for a moment and leave in one request, whose answers come as each is
// ready. One shared tick ends those that are overdue, or whose node has fallen silent.

import type { Failed } from "./errors.js";
import { Pings, TICK_MS } from "./pings.js";
import { believed, decode, linesOf, piecesOf, type Answer, type Endpoint, type Identity } from "./wire.js";

/** A browser has six connections to a node, and a watch and a ping need theirs. */
const MAX_SINGLE_REQUESTS = 3;
const GATHERED_PATHS = /^\/v1\/(lists|counters)\//;
const GATHER_MS = 1;
const STALL_MS = 3000;
/** A node takes 256 calls and 1 MiB in one request. With fewer, it works on some while we write the next. */
const MAX_CALLS_TOGETHER = 128;
const MAX_CHARACTERS_TOGETHER = 256 << 10;

export interface Attempt {
  path: string;
  /** JSON. None for a GET. */
  body: string | undefined;
  identity: Identity;
  /** A field that its answer has. */
  expected: string;
  /** It moves on towards `deadline` while a response keeps coming. */
  until: number;
  deadline: number;
  /** From then on it ends if the node is silent. */
  staysUntil: number;
  /** Gone once it has ended. */
  end?: (result: Answer | Failed) => void;
}

export class Link {
  readonly pings: Pings;
  readonly #requests = new Map<AbortController, Attempt[]>();
  #gathered: Attempt[] = [];
  #ticker?: ReturnType<typeof setInterval>;

  constructor(
    readonly endpoint: Endpoint,
    patienceMs: number,
  ) {
    this.pings = new Pings(endpoint, patienceMs);
  }

  start(attempt: Attempt): void {
    if (!GATHERED_PATHS.test(attempt.path)) return void this.#request([attempt]);
    if (this.#gathered.length === 0) {
      if (this.#requests.size < MAX_SINGLE_REQUESTS) return void this.#request([attempt]);
      setTimeout(() => this.#launchGathered(), GATHER_MS);
    }
    this.#gathered.push(attempt);
  }

  #launchGathered(): void {
    for (const attempts of split(this.#gathered.splice(0))) void this.#request(attempts);
  }

  async #request(attempts: Attempt[]): Promise<void> {
    const request = new AbortController();
    if (this.#requests.size === 0) {
      this.pings.restart();
      this.#ticker = setInterval(() => this.#tick(), TICK_MS);
    }
    this.#requests.set(request, attempts);
    try {
      await this.#exchange(attempts, request.signal);
      this.#giveUp(attempts, "its response was not the answer");
    } catch (error) {
      for (const attempt of attempts.filter(isOpen)) end(attempt, this.endpoint.failure(error, request.signal.aborted));
    }
    this.#requests.delete(request);
    if (this.#requests.size === 0) clearInterval(this.#ticker);
  }

  async #exchange(attempts: Attempt[], signal: AbortSignal): Promise<void> {
    const [first, isSingle] = [attempts[0]!, attempts.length === 1];
    const [path, body] = isSingle ? [first.path, first.body] : ["/v1/calls", together(attempts)];
    const { response, isLabelled } = await this.endpoint.send(path, body, first.identity, signal);
    const settle = (attempt: Attempt, answer: unknown) => end(attempt, believed(answer, attempt.expected, isLabelled));
    this.pings.restart();
    if (isSingle || !response.ok) {
      let text = "";
      for await (const piece of piecesOf(response)) {
        this.#noteProgress(attempts);
        text += piece;
      }
      const answer = decode(text);
      return attempts.forEach((attempt) => settle(attempt, answer));
    }
    for await (const lines of linesOf(response)) {
      this.#noteProgress(attempts);
      for (const line of lines.map(decode)) {
        if (Array.isArray(line) && typeof line[0] === "number" && attempts[line[0]]) settle(attempts[line[0]]!, line[1]);
      }
    }
  }

  #noteProgress(attempts: Attempt[]): void {
    this.pings.restart();
    const until = performance.now() + STALL_MS;
    for (const attempt of attempts) attempt.until = Math.max(attempt.until, Math.min(until, attempt.deadline));
  }

  #tick(): void {
    const now = performance.now();
    const mayLeave = (attempt: Attempt) => attempt.staysUntil <= now && isOpen(attempt);
    if ([...this.#requests.values()].some((attempts) => attempts.some(mayLeave))) this.pings.tick();
    for (const [request, attempts] of this.#requests) {
      if (this.endpoint.health.isSilent) this.#giveUp(attempts.filter(mayLeave), "it answers no ping");
      const open = attempts.filter(isOpen);
      const overdue = open.filter(({ until }) => until <= now);
      // The error of an aborted request tells whether it had left.
      if (overdue.length < open.length) this.#giveUp(overdue, "timed out");
      else if (open.length > 0 || this.endpoint.health.isSilent || attempts[0]!.until <= now) request.abort();
    }
  }

  #giveUp(attempts: Attempt[], why: string): void {
    for (const attempt of attempts.filter(isOpen)) end(attempt, this.endpoint.unanswered(why));
  }
}

const isOpen = (attempt: Attempt): boolean => attempt.end !== undefined;

function end(attempt: Attempt, result: Answer | Failed): void {
  attempt.end?.(result);
  attempt.end = undefined;
}

function* split(attempts: Attempt[]): Generator<Attempt[]> {
  let [start, size] = [0, 0];
  for (const [index, { path, body = "", identity }] of attempts.entries()) {
    const [own, { cluster, credential }] = [path.length + body.length, attempts[start]!.identity];
    const isFull = index - start === MAX_CALLS_TOGETHER || (index > start && size + own > MAX_CHARACTERS_TOGETHER);
    if (isFull || identity.cluster !== cluster || identity.credential !== credential) {
      yield attempts.slice(start, index);
      [start, size] = [index, 0];
    }
    size += own;
  }
  yield attempts.slice(start);
}

function together(attempts: Attempt[]): string {
  // A path is percent-encoded, so it needs no escapes.
  return `{"calls":[${attempts.map(({ path, body = "null" }) => `{"path":"${path}","body":${body}}`).join(",")}]}`;
}
