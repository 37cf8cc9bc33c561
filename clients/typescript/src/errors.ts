// Failures, sorted by what the caller may conclude from them.

export type RefusalCode =
  | "invalid"
  | "unauthenticated"
  | "forbidden"
  | "not_found"
  | "id_reused"
  | "id_expired"
  | "stale_token"
  | "token_too_old"
  | "too_large"
  | "overloaded"
  | "no_majority"
  | "not_all_heard"
  | "session_unreachable"
  | "behind"
  | "no_replica"
  | "session_lost"
  | "outcome_erased"
  | "disk_full";

/** How one attempt can fail. */
export type Code = RefusalCode | "unknown";

export abstract class TrellisError extends Error {
  abstract readonly code: RefusalCode | "unknown";
}

/** Nothing that was sent for this call, or before it under its id, had any effect or ever will. */
export class Refused extends TrellisError {
  override readonly name = "Refused";

  constructor(
    readonly code: RefusalCode,
    message: string,
  ) {
    super(`${code}: ${message}`);
  }
}

/**
 * Some attempt may have taken effect, or may yet. To settle it, make the same call with this `id`.
 *
 * A call under an id that the caller gave may not be the first, so it fails in this way too. `last` is the code of the
 * last attempt. To repeat an edit at another `Client`, open the session with `token`.
 */
export class Unknown extends TrellisError {
  override readonly name = "Unknown";
  readonly code = "unknown";

  constructor(
    readonly id: string,
    readonly last: Code,
    readonly reason: string,
    readonly token = "",
  ) {
    const isTooLate = last === "id_expired" || last === "token_too_old";
    const again = last === "stale_token" ? "read the list, and if you still mean it, send it again" : "send it again";
    const advice = isTooLate ? "read the list: it is too late to settle it" : again;
    const hasRun = `it ran under the id ${id}, but its list has since been erased, and so has its outcome`;
    const told = last === "outcome_erased" ? hasRun : `it may or may not take effect, so ${advice} under the id ${id}`;
    super(`${told} (last attempt: ${last}: ${reason})`);
  }
}

/** One attempt's failure. What the caller may conclude depends on the others, so this never reaches it. */
export class Failed extends Error {
  /** The node would take the edit with this `token`, or under a new id of the time `unixMs`. */
  constructor(
    readonly code: Code,
    message: string,
    readonly token = "",
    readonly unixMs = 0,
  ) {
    super(message);
  }

  /** Whether it has this code, and other edits can cure it. They cannot if it is about the age of the id. */
  isCurable(code: Code | undefined): boolean {
    return this.code === code && !this.unixMs;
  }
}

/** Unlike a full list's `too_large`, this one holds at every node and for ever. */
export class Oversize extends Failed {
  constructor() {
    super("too_large", "a request takes at most 1 MiB; send less at once");
  }
}
