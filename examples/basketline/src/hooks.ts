import { useEffect, useLayoutEffect, useState } from "preact/hooks";
import type { List } from "trellis-client";
import type { Notice } from "./actions";
import { askAbout, releaseInDoubt } from "./releases";
import { client, session } from "./trellis";

const RETRY_MS = 2000;

/** The latest value of a watch, which ends with the component. */
export function useLatest<T>(watch: (signal: AbortSignal) => AsyncIterable<T>, first: T): T {
  const [latest, setLatest] = useState(first);
  useEffect(() => {
    const stop = new AbortController();
    void (async () => {
      for await (const value of watch(stop.signal)) setLatest(value);
    })();
    return () => stop.abort();
  }, [watch]);
  return latest;
}

/** Runs `work` after `delayMs`, and again until it succeeds. Gives the function that calls it off. */
export function keepTrying<T>(work: () => Promise<T>, done: (result: T) => void, delayMs = 0): () => void {
  let isWanted = true;
  const attempt = () =>
    isWanted &&
    work().then(
      (result) => isWanted && done(result),
      () => setTimeout(attempt, RETRY_MS),
    );
  setTimeout(attempt, delayMs);
  return () => {
    isWanted = false;
  };
}

/** The latest notice, for as long as it is true. */
export function useNotice(list: List): [Notice | undefined, (notice?: Notice) => void] {
  const [notice, setNotice] = useState<Notice>();
  const isOver = typeof notice?.until === "function" && notice.until(list);
  useEffect(() => {
    const drop = () => setNotice((latest) => (latest === notice ? undefined : latest));
    if (isOver) drop();
    if (notice?.until === "majority") return keepTrying(() => session.read({ ordered: true }), drop, RETRY_MS);
  }, [notice, isOver]);
  return [isOver ? undefined : notice, setNotice];
}

/** By the nodes' clocks, which are the ones that end a claim. */
export function useNow(): number {
  const [, setTick] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTick((tick) => tick + 1), 1000);
    return () => clearInterval(timer);
  }, []);
  return client.now();
}

/** What `read` finds in local storage, whichever tab has changed it. */
export function useStored<T>(read: () => T): T {
  const [, setChanges] = useState(0);
  useLayoutEffect(() => {
    const stop = new AbortController();
    addEventListener("storage", () => setChanges((changes) => changes + 1), { signal: stop.signal });
    return () => stop.abort();
  }, []);
  return read();
}

/** Finds out what came of the releases that got no answer, one after another. */
export function useSettlingOfReleases(): void {
  const release = useStored(releaseInDoubt);
  useEffect(() => {
    if (!release) return;
    const ask = () => askAbout(release);
    return keepTrying(ask, () => {}, release.mayRunUntil - Date.now());
  }, [release?.id]);
}

export function useOnline(): boolean {
  const [isOnline, setOnline] = useState(navigator.onLine);
  useEffect(() => {
    const stop = new AbortController();
    for (const event of ["online", "offline"])
      addEventListener(event, () => setOnline(navigator.onLine), { signal: stop.signal });
    return () => stop.abort();
  }, []);
  return isOnline;
}
