// The credential that requests show, and getting a new one when a node refuses it.

import { Failed } from "./errors.js";
import { settlesWithin } from "./waiting.js";

/** A fixed text, or a function that gives a fresh one. */
export type Credential = string | (() => string | Promise<string>);

/** It must leave room in the head of a request. */
const MAX_LENGTH = 32 << 10;

/** No request could show any other text, so no node would ever ask for a new one. */
function oneLine(credential: string): string {
  const text = credential.trim();
  if (text.length > MAX_LENGTH || /[^ -~]/.test(text)) throw new TypeError("a credential must be one line of ASCII, of at most 32 KiB");
  return text;
}

export class Credentials {
  current = "";
  readonly #refresh?: () => Promise<string>;
  #refreshing?: Promise<void>;

  constructor(
    source: Credential,
    readonly timeoutMs: number,
  ) {
    if (typeof source === "string") this.current = oneLine(source);
    else this.#refresh = async () => oneLine(await source());
  }

  get canRenew(): boolean {
    return this.#refresh !== undefined;
  }

  /** Calls that were refused together share one new credential. Each waits for it until its own deadline. */
  async renew(refused: string, until: number): Promise<void> {
    if (!this.#refresh || this.current !== refused) return;
    const refreshing = (this.#refreshing ??= this.#take(this.#refresh()).finally(() => (this.#refreshing = undefined)));
    await within(until - performance.now(), refreshing).catch((error: unknown) => {
      throw new Failed("unauthenticated", `the function that gives the credential has failed (${error})`);
    });
  }

  async #take(fresh: Promise<string>): Promise<void> {
    this.current = await within(this.timeoutMs, fresh);
  }
}

async function within<T>(ms: number, promise: Promise<T>): Promise<T> {
  if (!(await settlesWithin(ms, promise))) throw new Error("timed out");
  return promise;
}
