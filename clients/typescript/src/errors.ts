// Failures, sorted by what the caller may conclude from them.

export type RefusalCode =
  | "invalid"
  | "unauthenticated"
  | "forbidden"
  | "not_found"
  | "id_reused"
  | "id_expired"
  | "too_large"
  | "overloaded"
  | "no_majority"
  | "not_all_heard"
  | "session_unreachable"
  | "behind"
  | "no_replica"
  | "session_lost"
  | "disk_full";

export abstract class TrellisError extends Error {
  abstract readonly code: RefusalCode | "unknown";
}

/** No attempt had any effect, and none ever will. The message says what to do next. */
export class Refused extends TrellisError {
  override readonly name = "Refused";

  constructor(
    readonly code: RefusalCode,
    message: string,
  ) {
    super(`${code}: ${message}`);
  }
}

/** Some attempt may have taken effect, or may yet. To settle it, make the same call with this `id`. */
export class Unknown extends TrellisError {
  override readonly name = "Unknown";
  readonly code = "unknown";

  constructor(
    readonly id: string,
    last: string,
  ) {
    super(`it may or may not take effect, so send it again under the id ${id} (last attempt: ${last})`);
  }
}
