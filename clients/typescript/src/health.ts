// How willing calls are to go to a node.

/** A node that has failed is the last choice for this long. */
const SHUN_MS = 5000;
/** Its lists then return over this long, since a node that has just restarted cannot take them all at once. */
const RETURN_MS = 20_000;
/** A node whose disk hangs still answers pings. So many failed edits in a row tell on it. */
const MAX_FAILED_EDITS = 3;

export class Health {
  /** A ping is overdue, and nothing has come since. */
  isSilent = false;
  roundTripMs?: number;
  #shunnedUntil = -Infinity;
  #failedEdits = 0;

  /** Some response has come, this long after its request. */
  heard(afterMs: number): void {
    this.isSilent = false;
    // We want the distance, not the queue: fall at once, and rise slowly.
    this.roundTripMs = Math.min(afterMs, (this.roundTripMs ?? Infinity) * 1.125 + 1);
  }

  noteEdit(hasFailed: boolean): void {
    this.#failedEdits = hasFailed ? this.#failedEdits + 1 : 0;
    if (this.#failedEdits >= MAX_FAILED_EDITS) this.shun();
  }

  shun(): void {
    this.#shunnedUntil = performance.now() + SHUN_MS;
  }

  get isShunned(): boolean {
    return this.isSilent || performance.now() < this.#shunnedUntil;
  }

  /** How unwilling a call about `name` is to go here. Every client brings the same names back first. */
  reluctance(name: string): number {
    if (this.isShunned) return 2 + Number(this.isSilent);
    const returned = (performance.now() - this.#shunnedUntil) / RETURN_MS;
    return Number(returned < 1 && returned < fraction(name));
  }
}

/** Spreads names evenly from 0 to 1, however alike they are. */
function fraction(name: string): number {
  let hash = 0;
  for (const letter of name) hash = Math.imul((hash >>> 15) ^ hash ^ letter.codePointAt(0)!, 0x9e3779b1);
  return (hash >>> 0) / 2 ** 32;
}
