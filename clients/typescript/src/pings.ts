// Telling a silent node from a slow answer.
//
// A claim may rightly take seconds, so the age of a request says nothing about its node. Pings do: a node answers them at
// once. Time is counted in ticks, so a client that was itself held up blames nobody.

import type { Endpoint } from "./wire.js";

export const TICK_MS = 25;
const PING_AFTER_MS = 50;
const PING_TIMEOUT_MS = 3000;
const PROBE_EVERY_MS = 1000;
/** A ping may need a new connection, and so the handshakes of TCP and TLS. */
const ROUND_TRIPS_OF_A_PING = 3;
/** Of a node that has never answered. */
const ASSUMED_ROUND_TRIP_MS = 150;

export class Pings {
  #quietMs = 0;
  #probeAt = 0;
  #isUnderWay = false;

  constructor(
    readonly endpoint: Endpoint,
    readonly patienceMs: number,
  ) {}

  /** Something has come, or a wait has only just begun. */
  restart(): void {
    this.#quietMs = 0;
  }

  /** For as long as calls wait at the node. */
  tick(): void {
    const { health } = this.endpoint;
    this.#quietMs += TICK_MS;
    if (this.#quietMs >= PING_AFTER_MS) void this.#send();
    const onTheWayMs = ROUND_TRIPS_OF_A_PING * (health.roundTripMs ?? ASSUMED_ROUND_TRIP_MS);
    health.isSilent ||= this.#quietMs > PING_AFTER_MS + onTheWayMs + this.patienceMs;
  }

  /** Asks whether a silent node is back, so that no call has to. */
  probe(): void {
    if (performance.now() >= this.#probeAt) void this.#send();
  }

  async #send(): Promise<void> {
    if (this.#isUnderWay) return;
    [this.#isUnderWay, this.#probeAt] = [true, performance.now() + PROBE_EVERY_MS];
    const timeout = AbortSignal.timeout(Math.max(PING_TIMEOUT_MS, this.patienceMs));
    // A node that is stopping takes no new connection, but still answers the calls that it has.
    await this.endpoint.ping(timeout).catch(() => {});
    if (!timeout.aborted) this.restart();
    else if (this.endpoint.health.isSilent) this.endpoint.shun();
    this.#isUnderWay = false;
  }
}
