// Over HTTP/1.1, all of a browser's tabs share six connections to a node. Watches may hold only some, since calls need the rest.

import { IS_BROWSER } from "./wire.js";

const SLOTS = 3;

/** Says whether a stream may stay open at this address. If so, it has a slot until `stop` says so. */
export async function takeSlot(url: string, stop: AbortSignal): Promise<boolean> {
  if (!IS_BROWSER) return true;
  // Only a secure page has locks. Any other cannot tell how many connections its tabs hold.
  if (!navigator.locks) return globalThis.isSecureContext !== false;
  const stopped = new Promise((resolve) => stop.addEventListener("abort", resolve));
  for (let slot = 0; slot < SLOTS; slot++) {
    const isTaken = await new Promise<boolean>((resolve) => {
      const hold = (lock: Lock | null) => {
        resolve(lock !== null);
        return lock && stopped;
      };
      // Nor has a page that may store nothing.
      navigator.locks.request(`trellis watch ${slot} at ${url}`, { ifAvailable: true }, hold).catch(() => resolve(false));
    });
    if (isTaken) return true;
  }
  return false;
}
