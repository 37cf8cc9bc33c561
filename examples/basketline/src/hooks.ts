import { useEffect, useState } from "preact/hooks";
import { client } from "./trellis";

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

/** By the nodes' clocks, which are the ones that end a claim. */
export function useNow(): number {
  const [, setTick] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTick((tick) => tick + 1), 1000);
    return () => clearInterval(timer);
  }, []);
  return client.now();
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
