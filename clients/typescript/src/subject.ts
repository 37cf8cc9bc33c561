// What lists and counters share: every request about one carries the session's tokens, and every change an id.
//
// Tokens are opaque, but an answer's token covers all that were sent with the request. So an answer replaces
// exactly those, and the tokens of concurrent answers stay beside it.

import { Refused } from "./errors.js";
import { newId } from "./ids.js";
import type { Answer } from "./node.js";
import type { Cluster, Effect } from "./retry.js";

/**
 * Whose edits an ordered operation sees beyond its session's: those of every region that answers in time,
 * those of every region (or else it is refused), or no one else's.
 */
export type Sync = "reachable" | "all" | "session";

export interface EditOptions {
  /** That of an `Unknown`, or one from `newId` that you stored beforehand. */
  id?: string;
}

export interface OrderOptions extends EditOptions {
  sync?: Sync;
}

export interface Edited {
  id: string;
}

/** This many stay well within the 8 KiB that proxies commonly allow. */
const MOST_TOKENS_IN_URL = 32;

export abstract class Subject {
  readonly #cluster: Cluster;
  readonly #path: string;
  readonly #tokens: Set<string>;

  constructor(
    cluster: Cluster,
    kind: string,
    readonly name: string,
    token: string,
  ) {
    if (name === "." || name === "..") throw new Refused("invalid", `a URL cannot carry the name "${name}"`);
    this.#cluster = cluster;
    this.#path = `/v1/${kind}/${encodeURIComponent(name)}`;
    this.#tokens = new Set(token.split(",").filter(Boolean));
  }

  /** All that the session has seen. Another process can carry on from it. */
  get token(): string {
    return [...this.#tokens].join(",");
  }

  /** Drops what the session has seen: the way on after `session_lost`. */
  forget(): void {
    this.#tokens.clear();
  }

  protected async edit(verb: string, fields: object, { id }: EditOptions): Promise<Edited> {
    return { id: (await this.post<Edited>(verb, "edit", { ...fields, id })).id };
  }

  protected async post<A>(verb: string, effect: Effect, fields: EditOptions & Record<string, unknown>): Promise<A> {
    const sent = [...this.#tokens];
    const body = { ...fields, id: fields.id || newId(), token: sent.join(",") };
    return this.#note(sent, await this.#cluster.call<A & Answer>(this.name, `${this.#path}/${verb}`, body, effect));
  }

  protected async get<A>(rest: string, ordered = false): Promise<A> {
    return this.#get<A & Answer>(rest, await this.#fewTokens(), ordered);
  }

  protected async *follow<A>(stop?: AbortSignal): AsyncGenerator<A & Answer> {
    let covered: string[] = [];
    const path = async () => this.#url("/watch", (covered = await this.#fewTokens()));
    for await (const event of this.#cluster.follow<A & Answer>(this.name, path, stop)) {
      covered = [this.#note(covered, event).token];
      yield event;
    }
  }

  /** Many concurrent calls leave more tokens than a URL can carry, so reads join them first. */
  async #fewTokens(): Promise<string[]> {
    const tokens = [...this.#tokens];
    while (tokens.length > MOST_TOKENS_IN_URL) {
      tokens.push((await this.#get("", tokens.splice(0, MOST_TOKENS_IN_URL))).token);
    }
    return tokens;
  }

  async #get<A extends Answer>(rest: string, sent: string[], ordered = false): Promise<A> {
    const url = this.#url(rest, sent) + (ordered ? "&ordered=true" : "");
    return this.#note(sent, await this.#cluster.call<A>(this.name, url));
  }

  #url(rest: string, tokens: string[]): string {
    return `${this.#path}${rest}?token=${encodeURIComponent(tokens.join(","))}`;
  }

  #note<A extends Answer>(sent: string[], answer: A): A {
    for (const token of sent) this.#tokens.delete(token);
    this.#tokens.add(answer.token);
    return answer;
  }
}
