// Following many lists on one connection.

import { Refused, TrellisError } from "./errors.js";
import type { Session } from "./lists.js";
import { LONGEST_PAUSE_MS, type Cluster } from "./retry.js";
import { toShown, type JsonShown, type Shown } from "./shapes.js";
import { MAX_LISTS, SharedStream } from "./shared-streams.js";
import { Subject } from "./subject.js";
import { sleep } from "./waiting.js";
import type { Watch } from "./watch.js";

/** A list's name, and its next state or the final refusal that has ended its watch. */
export type News = { name: string; shown: Shown; error?: undefined } | { name: string; shown?: undefined; error: TrellisError };

type Event = JsonShown & { token: string };

interface Followed {
  watch: Watch<Event>;
  candidates: AsyncGenerator<Event, void>;
  event?: Event;
  error?: unknown;
}

export async function* followAll(cluster: Cluster, sessions: readonly Session[], signal?: AbortSignal): AsyncGenerator<News, void> {
  const open = new Set(sessions.map(({ name }) => name));
  if (open.size !== sessions.length || open.size > MAX_LISTS) throw new Refused("invalid", `watch up to ${MAX_LISTS} lists at once, and each of them once`);
  const following = new AbortController();
  const [stop, end] = [following.signal, () => following.abort()];
  const streams = new Map(cluster.nodes.map((node) => [node, new SharedStream(node)]));
  const ready: Followed[] = [];
  let wake = () => {};
  const waitFor = async (followed: Followed) => {
    try {
      followed.event = (await followed.candidates.next()).value ?? undefined;
    } catch (error) {
      [followed.event, followed.error] = [undefined, error];
    }
    ready.push(followed);
    wake();
  };
  stop.addEventListener("abort", () => wake());
  signal?.addEventListener("abort", end);
  try {
    for (const session of signal?.aborted ? [] : sessions) {
      // A signal of its own, since Node.js warns of one that has many listeners.
      const own = AbortSignal.any([stop]);
      const watch = Subject.follow<Event>(session, own, (node, token, { identity }) => streams.get(node)!.join(session.name, token, identity));
      void waitFor({ watch, candidates: withoutEnd(watch) });
    }
    while (open.size > 0 && !signal?.aborted) {
      const followed = ready.shift();
      if (!followed) {
        await new Promise<void>((resolve) => (wake = resolve));
        continue;
      }
      const { watch, event, error } = followed;
      if (event) {
        if (watch.shows(event)) yield { name: watch.name, shown: toShown(event) };
        void waitFor(followed);
      } else if (error instanceof TrellisError) {
        open.delete(watch.name);
        yield { name: watch.name, error };
      } else {
        throw error;
      }
    }
  } finally {
    signal?.removeEventListener("abort", end);
    end();
  }
}

async function* withoutEnd(watch: Watch<Event>): AsyncGenerator<Event, void> {
  while (!watch.stop?.aborted) {
    try {
      yield* watch.candidates();
    } catch (error) {
      if (!(error instanceof TrellisError) || watch.isFinal(error.code)) throw error;
      await sleep(LONGEST_PAUSE_MS, watch.stop);
    }
  }
}
