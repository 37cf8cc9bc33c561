// Waits with an end.

/** Ends early if `stop` says so. */
export function sleep(ms: number, stop?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const end = () => {
      clearTimeout(timer);
      stop?.removeEventListener("abort", end);
      resolve();
    };
    const timer = setTimeout(end, stop?.aborted ? 0 : ms);
    stop?.addEventListener("abort", end);
  });
}

export function settlesWithin(ms: number, promise: Promise<unknown>): Promise<boolean> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, Math.max(0, ms), false);
    const settled = () => {
      clearTimeout(timer);
      resolve(true);
    };
    promise.then(settled, settled);
  });
}

/** `undefined` if `stop` says so first. */
export function unlessAborted<T>(promise: Promise<T>, stop?: AbortSignal): Promise<T | undefined> {
  return new Promise((resolve, reject) => {
    const end = () => void sleep(0).then(() => resolve(undefined));
    if (stop?.aborted) end();
    stop?.addEventListener("abort", end);
    promise.then(resolve, reject).finally(() => stop?.removeEventListener("abort", end));
  });
}
