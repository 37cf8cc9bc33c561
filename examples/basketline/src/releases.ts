// A release can take effect though this device never hears of it, and somebody else may then win the item. So each is
// stored before it is sent, and no tab says "You have it" of that claim again. A later claim of the item has another end.

const KEY = "basketline/releases";
const MAX_KEPT = 200;

type Release = { id: string; key: string; claimEnd?: number; isOfAnyEnd?: boolean };
const stored = (): Release[] => JSON.parse(localStorage.getItem(KEY) ?? "[]");

function store(releases: Release[]): void {
  localStorage.setItem(KEY, JSON.stringify(releases.slice(-MAX_KEPT)));
  // The browser tells only the other tabs.
  dispatchEvent(new Event("storage"));
}

/** The claims whose end a keep may have moved. Until the list shows that, a release cannot tell which end it is of. */
const kept = new Set<string>();
export const noteKeep = (key: string, claimEnd?: number): void => void kept.add(`${key} ${claimEnd}`);

/** Gives the function to call if this try turns out to have had no effect. */
export function noteRelease(release: Release): () => void {
  store([...stored(), { ...release, isOfAnyEnd: kept.has(`${release.key} ${release.claimEnd}`) }]);
  return () => store(stored().filter(({ id }) => id !== release.id));
}

export const mayBeReleased = (key: string, claimEnd?: number): boolean =>
  stored().some((release) => release.key === key && (release.isOfAnyEnd || release.claimEnd === claimEnd));
