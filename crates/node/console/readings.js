// What the nodes say of themselves, and what follows from two such readings: rates, waits and progress.

import { get } from "./api.js";
import { sum } from "./dom.js";

const PATIENCE_MS = 2500;
/** Waits are taken over this many readings, so that a slow rate still has a 99th percentile. */
const KEPT = 6;
const BUCKET = /^trellis_wait_seconds_bucket\{(?=.*kind="(\w+)")(?=.*le="([^"]+)").*\} (\d+)$/gm;

export class Readings {
  /** The last `/v1/status`, unless the node did not answer. Then `failure` says why. */
  status;
  failure;
  /** The most edits that it has been behind since it last had them all. */
  worstBacklog = 0;
  #recent = [];
  #isReading = false;

  constructor(member) {
    this.member = member;
  }

  async take() {
    if (this.#isReading) return;
    this.#isReading = true;
    try {
      const ask = (path) => get(this.member.url + path, PATIENCE_MS);
      const [status, metrics] = await Promise.all([
        ask("/v1/status").then((response) => response.json()),
        ask("/metrics").then((response) => response.text()),
      ]);
      const reading = parse(metrics);
      const hasRestarted = reading.uptime < this.#recent.at(-1)?.uptime;
      this.#recent = hasRestarted ? [reading] : [...this.#recent, reading].slice(-KEPT);
      this.worstBacklog = status.edits_behind && Math.max(this.worstBacklog, status.edits_behind);
      [this.status, this.failure] = [status, undefined];
    } catch (failure) {
      [this.status, this.failure, this.#recent] = [undefined, failure, []];
    }
    this.#isReading = false;
  }

  get state() {
    const status = this.status;
    if (!status) return { tone: this.failure ? "bad" : "", text: this.failure?.code ?? "no answer" };
    if (status.stopping) return { tone: "wary", text: "stopping" };
    if (status.disk_full) return { tone: "bad", text: "disk full" };
    if (!status.takes_claims) return { tone: "wary", text: "edits only" };
    return { tone: "good", text: "edits and claims" };
  }

  /** A leader that is cut off has not yet heard of its successor, but it leads nothing. */
  get leading() {
    return this.status ? Math.min(this.status.leading, this.status.ordering) : 0;
  }

  get memory() {
    return this.#recent.at(-1)?.memory ?? 0;
  }

  get cores() {
    return this.#perSecond((reading) => reading.cpu);
  }

  rate(kind) {
    return this.#perSecond((reading) => reading.waits[kind]?.get(Infinity) ?? 0);
  }

  /** Lately: for each bound in milliseconds, how many requests waited no longer. */
  waits(kind) {
    const [first, last] = [this.#recent.at(0), this.#recent.at(-1)];
    return [...(last?.waits[kind] ?? [])].map(([bound, count]) => [bound, count - first.waits[kind].get(bound)]);
  }

  #perSecond(total) {
    const [before, now] = this.#recent.slice(-2);
    return now ? (total(now) - total(before)) / (now.uptime - before.uptime) : 0;
  }
}

function parse(metrics) {
  const number = (name) => Number(metrics.match(new RegExp(`^${name} (.+)$`, "m"))?.[1] ?? 0);
  const waits = {};
  for (const [, kind, bound, count] of metrics.matchAll(BUCKET)) {
    (waits[kind] ??= new Map()).set(/inf/i.test(bound) ? Infinity : bound * 1000, Number(count));
  }
  const [cpu, memory] = [number("process_cpu_seconds_total"), number("process_resident_memory_bytes")];
  return { uptime: number("trellis_uptime_seconds"), cpu, memory, waits };
}

/** Over all nodes, interpolated within a bucket of their histograms. Undefined if there were no such requests. */
export function percentile(nodes, kind, fraction) {
  const histograms = nodes.map((node) => node.waits(kind)).filter((buckets) => buckets.length > 0);
  const buckets = histograms[0]?.map(([bound], at) => [bound, sum(histograms.map((it) => it[at]?.[1] ?? 0))]);
  const rank = fraction * buckets?.at(-1)[1];
  if (!rank) return undefined;
  const at = buckets.findIndex(([, count]) => count >= rank);
  const [[low, below], [high, upTo]] = [buckets[at - 1] ?? [0, 0], buckets[at]];
  return high === Infinity ? low : low + ((high - low) * (rank - below)) / (upTo - below);
}
