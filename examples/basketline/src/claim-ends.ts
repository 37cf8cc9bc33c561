// A page without a connection cannot ask the nodes for the time. However slow its own clock is, that still tells how long
// ago this device made a claim.

const KEY = "basketline/claim ends";
const MAX_KEPT = 200;

type End = [byNodes: number, byDevice: number];
const stored = (): End[] => JSON.parse(localStorage.getItem(KEY) ?? "[]");

export function noteClaimEnd(...end: End): void {
  localStorage.setItem(KEY, JSON.stringify([...stored(), end].slice(-MAX_KEPT)));
}

export function millisLeft(end: number, nodesNow: number): number {
  const byDevice = new Map(stored()).get(end) ?? Infinity;
  return Math.min(end - nodesNow, byDevice - Date.now());
}

/** A tick early, since the page is drawn only once a second. */
export const hasEnded = (end: number | undefined, nodesNow: number): boolean => millisLeft(end ?? Infinity, nodesNow) < 1000;
