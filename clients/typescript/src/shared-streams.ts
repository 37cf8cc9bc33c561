// The streams of many lists, carried by as few requests to each node as hold their tokens.
//
// A request cannot be added to. So a list that opens a stream makes the requests anew, with the latest token of every other.
// The oldest request that has yet to bring some list stays beside them, or on a slow link that list would never come.

import { Failed } from "./errors.js";
import type { Node, Terms } from "./node.js";
import { joined } from "./parts.js";
import { ATTEMPT_MS } from "./retry.js";
import { Stream, ownStream } from "./streams.js";
import { IS_BROWSER, MAX_REQUEST_BYTES, believed, sizeOf, type Identity } from "./wire.js";

export const MAX_LISTS = 1000;
/** Streams that open within this time do so in one request. */
const GATHER_MS = 10;
/** A new request brings every list again. From its first event it has time for that, before it gives way to the next. */
const KEEP_MS_PER_LIST = 1;
/** Over HTTP/1.1 a browser has six connections to a node, and calls need some. */
const MAX_OWN_STREAMS = IS_BROWSER ? 1 : Infinity;

interface Share {
  list: string;
  token: string;
  stream: Stream;
  /** It has failed beside another token of its list, which may have been to blame. */
  isApart?: boolean;
  /** Its present request has had no event for it. */
  isAwaited?: boolean;
}

export class SharedStream {
  readonly #shares = new Set<Share>();
  #identity: Identity = { cluster: "", credential: "" };
  #gathering?: ReturnType<typeof setTimeout>;
  #reading: { reading: AbortController; shares: readonly Share[] }[] = [];
  #keptUntil = 0;

  constructor(readonly node: Node) {}

  join(list: string, token: string, identity: Identity): Stream {
    const share: Share = { list, token, stream: new Stream(this.node, () => this.#leave(share)) };
    this.#shares.add(share);
    this.#identity = identity;
    this.#gathering ??= setTimeout(() => this.#reopen(), GATHER_MS);
    return share.stream;
  }

  #leave(share: Share): void {
    this.#shares.delete(share);
    if (this.#shares.size === 0) this.#stopReading();
  }

  #stopReading(): void {
    this.#keptUntil = 0;
    for (const { reading } of this.#reading.splice(0)) reading.abort();
  }

  #reopen(): void {
    this.#gathering = performance.now() < this.#keptUntil ? setTimeout(() => this.#reopen(), GATHER_MS) : undefined;
    if (this.#gathering !== undefined || this.#shares.size === 0) return;
    const unfinished = this.#reading.findIndex(({ shares }) => shares.some((it) => it.isAwaited && this.#shares.has(it)));
    const kept = unfinished < 0 ? [] : this.#reading.splice(unfinished, 1);
    this.#stopReading();
    this.#reading = kept;
    const served = new Set(kept[0]?.shares);
    // The newest first, since their sessions may be holding answers back for them.
    const anew = [...this.#shares].reverse().filter((share) => !served.has(share));
    for (const share of anew) share.isAwaited = true;
    if (anew.length > 0) this.#keptUntil = performance.now() + ATTEMPT_MS;
    for (const shares of split(anew)) void this.#read(shares);
  }

  #noteServed(): void {
    this.#keptUntil = Math.min(this.#keptUntil, performance.now() + KEEP_MS_PER_LIST * this.#shares.size);
  }

  async #read(shares: Share[]): Promise<void> {
    const reading = new AbortController();
    const stop = reading.signal;
    this.#reading.push({ reading, shares });
    while (shares.length > 0 && !stop.aborted) {
      await this.#readOneRequest(shares, stop).catch((failure: unknown) => {
        this.#noteServed();
        // A node refuses the whole request for one list's sake, and says which.
        const isOfAList = failure instanceof Failed && (failure.code === "invalid" || failure.code === "forbidden");
        const blamed = isOfAList && [...byList(shares).values()][Number(/^lists\[(\d+)\]/.exec(failure.message)?.[1])];
        if (blamed) this.#blame(blamed, failure);
        else for (const { stream } of shares) stream.fail(failure);
      });
      shares = shares.filter((share) => this.#shares.has(share));
    }
  }

  /** A share that joins later gets nothing from this request, whose events do not cover its token. */
  async #readOneRequest(shares: readonly Share[], stop: AbortSignal): Promise<void> {
    const byName = byList(shares);
    const body = JSON.stringify({ lists: Array.from(byName, ([list, shares]) => ({ list, token: joined(tokensOf(shares)) })) });
    const terms = { timeoutMs: ATTEMPT_MS, deadline: Infinity, identity: this.#identity, staysUntil: Infinity };
    for await (const { data, isLabelled } of this.node.events("/v1/watch", body, terms, stop)) {
      if (stop.aborted) return;
      if (!Array.isArray(data)) continue;
      this.#noteServed();
      const [ofList, event] = [byName.get(data[0]) ?? [], believed(data[1], "list", isLabelled)];
      if (event instanceof Failed) {
        this.#blame(ofList, event);
        continue;
      }
      for (const share of ofList) {
        [share.token, share.isAwaited] = [event.token, false];
        share.stream.tell(event);
      }
    }
  }

  #blame(shares: readonly Share[], failure: Failed): void {
    if (tokensOf(shares).length <= 1) return shares.forEach(({ stream }) => stream.fail(failure));
    for (const share of shares) share.isApart = true;
    this.#stopReading();
    this.#gathering ??= setTimeout(() => this.#reopen(), GATHER_MS);
  }
}

const tokensOf = (shares: readonly Share[]): string[] => [...new Set(shares.map(({ token }) => token))];

function byList(shares: readonly Share[]): Map<string, Share[]> {
  const lists = new Map<string, Share[]>();
  for (const share of shares) lists.set(share.list, [...(lists.get(share.list) ?? []), share]);
  return lists;
}

/** A request names each list once, with the tokens of all its shares. */
function split(shares: Iterable<Share>): Share[][] {
  const requests: { lists: Map<string, Share[]>; size: number }[] = [];
  for (const share of shares) {
    const size = sizeOf(JSON.stringify([share.list, share.token]));
    const mustAvoid = (other: Share) => (share.isApart || other.isApart) && other.token !== share.token;
    let request = requests.find((it) => !it.lists.get(share.list)?.some(mustAvoid) && it.lists.size < MAX_LISTS && it.size + size <= MAX_REQUEST_BYTES / 2);
    if (!request) requests.push((request = { lists: new Map(), size: 0 }));
    request.lists.set(share.list, [...(request.lists.get(share.list) ?? []), share]);
    request.size += size;
  }
  return requests.map((request) => [...request.lists.values()].flat());
}

const singles = new WeakMap<Node, { own: number; shared: SharedStream }>();

/** For the watch of a single list, or of an outbox. */
export function singleStream(node: Node, list: string, token: string, path: string, terms: Terms): Stream {
  const open = singles.get(node) ?? { own: 0, shared: new SharedStream(node) };
  singles.set(node, open);
  if (open.own >= MAX_OWN_STREAMS) return open.shared.join(list, token, terms.identity);
  open.own += 1;
  return ownStream(node, path, terms, () => (open.own -= 1));
}
