// A release can take effect though this device never hears of it, and somebody else may then win the item. So each is
// stored before it is sent, and no tab says "You have it" until its list is new enough to show what came of the release.

import { DEADLINE_MS, session, settings } from "./trellis";

const KEY = `basketline/releases/${settings.list}/${settings.shopper}`;
const MAX_KEPT = 200;
/** No node keeps a request waiting for longer. */
const LONGEST_WAIT_MS = 5000;

interface Release {
  id: string;
  key: string;
  /** By this device's clock. */
  mayRunUntil: number;
  /** A list at this position, or a later one, shows whether it took effect. */
  shownFrom?: number;
}

const stored = (): Release[] => JSON.parse(localStorage.getItem(KEY) ?? "[]");

function store(releases: Release[]): void {
  localStorage.setItem(KEY, JSON.stringify(releases.slice(-MAX_KEPT)));
  // The browser tells only the other tabs.
  dispatchEvent(new Event("storage"));
}

export const noteRelease = (id: string, key: string): void =>
  store([...stored(), { id, key, mayRunUntil: Date.now() + DEADLINE_MS + LONGEST_WAIT_MS }]);

/** A release that was refused shows in any list, so from position 0. */
export const settleRelease = (id: string, shownFrom: number): void =>
  store(stored().map((release) => (release.id === id ? { ...release, shownFrom } : release)));

/** The shopper has won the item anew. */
export const dropSettledReleases = (key: string): void =>
  store(stored().filter((release) => release.key !== key || release.shownFrom === undefined));

/** One that has had no answer so far, in any tab or visit. */
export const releaseInDoubt = (): Release | undefined => stored().find(({ shownFrom }) => shownFrom === undefined);

/** Call it once the release can no longer run. A majority then knows what came of it. */
export async function askAbout({ id }: Release): Promise<void> {
  settleRelease(id, (await session.read({ ordered: true })).list.position);
}

export const mayBeReleased = (key: string, position: number): boolean =>
  stored().some((release) => release.key === key && position < (release.shownFrom ?? Infinity));
