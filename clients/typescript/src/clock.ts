// The time in ids, and the age of a call.
//
// Nodes judge an id by the time in it, so a device whose clock is hours off could never claim anything. Ids therefore
// take the nodes' time. But a node's clock can be wrong too, so it is the median that counts.

/** Clocks that are this close agree. It is far more than an answer is usually under way. */
const TOLERANCE_MS = 5000;
/** A node that has not been heard for this much longer than another has no say. */
const READING_LASTS_MS = 60_000;

const hex = (number: number, digits: number) => number.toString(16).padStart(digits, "0");
export const unixMsOf = (id: string): number => parseInt(id.slice(0, 8) + id.slice(9, 13), 16);

export function randomHex(bytes: number): string {
  return Array.from(crypto.getRandomValues(new Uint8Array(bytes)), (byte) => hex(byte, 2)).join("");
}

/** Ends each id of one client, so that a node can tell that no other client's edit is a copy of one of its own. */
const newMark = () => hex(0xb500_0000 + (parseInt(randomHex(3), 16) >> 3), 8);
let processMark: string | undefined;

/** A fresh UUIDv7 by this device's clock. `Client.newId` corrects that clock. */
export function newId(): string {
  return idAt(Date.now(), (processMark ??= newMark()));
}

function idAt(unixMs: number, mark: string): string {
  const random = randomHex(6);
  const variant = hex(8 | (parseInt(random.slice(3, 4), 16) & 3), 1);
  return hyphenated(`${hex(Math.max(0, Math.floor(unixMs)), 12)}7${random.slice(0, 3)}${variant}${random.slice(4, 11)}${mark}`);
}

function hyphenated(digits: string): string {
  return digits.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/** The id as nodes spell it, or `undefined` if none would take it. */
export function plainId(text: string): string | undefined {
  const digits = text.toLowerCase().replace(/^urn:uuid:|[-{}]/g, "");
  return /^[0-9a-f]{12}7[0-9a-f]{3}[89ab][0-9a-f]{15}$/.test(digits) ? hyphenated(digits) : undefined;
}

/** A moment on both of the device's clocks: the monotonic one stops while it sleeps, and the other can be set back. */
export class Moment {
  readonly #monotonic = performance.now();
  readonly #wall = Date.now();

  /** By whichever clock makes it older. */
  get ageMs(): number {
    return Math.max(performance.now() - this.#monotonic, Date.now() - this.#wall);
  }
}

/** This device's clock, corrected by those of the nodes. */
export class Clock {
  /** How far each node's clock is ahead of ours, and when it said so. */
  readonly #readings = new Map<string, { leadMs: number; at: number }>();
  readonly #mark = newMark();

  /** The node's clock showed `unixMs` at some time since it was `asked`. */
  heard(node: string, unixMs: number, asked: Moment): void {
    const now = Date.now();
    const leadMs = unixMs - Math.min(Math.max(unixMs, now - asked.ageMs), now);
    this.#readings.set(node, { leadMs, at: performance.now() });
  }

  get allAgree(): boolean {
    return this.#leads().every((leadMs) => Math.abs(leadMs) <= TOLERANCE_MS);
  }

  newId(ageMs = 0): string {
    return idAt(this.now() - ageMs, this.#mark);
  }

  /** An id of this time, or of the present if that is later. */
  newIdFrom(unixMs: number): string {
    return idAt(Math.max(this.now(), unixMs), this.#mark);
  }

  newIdAfter(id: string): string {
    return this.newIdFrom(id ? unixMsOf(id) + 1 : 0);
  }

  /** Whether an id that we made then would now be given quite another time. */
  hasMovedSince(id: string, made: Moment): boolean {
    return Math.abs(this.ageOf(id) - made.ageMs) > TOLERANCE_MS;
  }

  /** Both an id's time and this device's are cut down to the millisecond. */
  predates(id: string, moment: Moment): boolean {
    return this.ageOf(id) - 1 > moment.ageMs;
  }

  ageOf(id: string): number {
    return this.now() - unixMsOf(id);
  }

  now(): number {
    const leads = this.#leads();
    const [lower, upper] = [leads[(leads.length - 1) >> 1] ?? 0, leads[leads.length >> 1] ?? 0];
    // The device breaks a tie.
    const median = Math.abs(lower) < Math.abs(upper) ? lower : upper;
    return Date.now() + (Math.abs(median) > TOLERANCE_MS ? median : 0);
  }

  #leads(): number[] {
    const readings = [...this.#readings.values()];
    const newest = Math.max(...readings.map(({ at }) => at));
    const recent = readings.filter(({ at }) => at >= newest - READING_LASTS_MS);
    return recent.map(({ leadMs }) => leadMs).sort((a, b) => a - b);
  }
}
