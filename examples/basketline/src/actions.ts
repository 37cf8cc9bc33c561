// What a shopper can do, and what to say if it does not work out. Each gives that notice, or none.

import { type Decided, type Edit, type List, Refused, TrellisError, Unknown } from "trellis-client";
import { hasEnded, noteClaimEnd } from "./claim-ends";
import { type Item, nameOf } from "./model";
import { dropSettledReleases, noteRelease, settleRelease } from "./releases";
import { client, outbox, session, settings } from "./trellis";

export interface Notice {
  words: string;
  /** It goes by itself once this is true of the list, or once claims work again. */
  until?: ((list: List) => boolean) | "majority";
}

export type Action = Promise<Notice | undefined>;

const { shopper, region, seconds } = settings;
const FLUSH_TIMEOUT_MS = 8000;
const NO_SIGNAL: Notice = {
  words: "Claims and checkouts need a connection, so that only one of you gets each. Try again when you’re back online.",
  until: "majority",
};
const CUT_OFF: Notice = {
  words: `The ${region} region is cut off from the others, so it can’t confirm claims or checkouts. You can still edit the list.`,
  until: "majority",
};

export async function edit(edits: Edit | Edit[]): Action {
  try {
    await outbox.queue(edits);
  } catch (error) {
    return { words: `That change wasn’t saved. ${error instanceof Error ? error.message : error}` };
  }
}

const claimHasChanged =
  (key: string, holder?: string, claimEnd?: number) =>
  (list: List): boolean =>
    !list.items.has(key) || list.claims.get(key) !== holder || list.claimEnds.get(key) !== claimEnd;

async function hold(verb: "claim" | "keep", key: string): Promise<Decided> {
  const earliestEnd = Date.now() + 1000 * Number(seconds);
  const decided = await session[verb](key, shopper, { forSeconds: Number(seconds) });
  if (decided.outcome.verdict === "won") dropSettledReleases(key);
  const end = decided.list?.claimEnds.get(key);
  if (end && ["won", "kept"].includes(decided.outcome.verdict)) noteClaimEnd(end, earliestEnd);
  return decided;
}

export const claim = ({ key, name, holder, claimEnd }: Item): Action =>
  order(
    () => hold("claim", key),
    claimHasChanged(key, holder, claimEnd),
    ({ outcome: { verdict, holder, round, position } }) => {
      if (verdict === "absent") return { words: "That item is no longer on the list.", until: (list) => list.round > round };
      // A second try loses to the shopper's own first one.
      if (holder === shopper) return;
      // The page's list may not have got as far as this claim yet.
      const until = (list: List) =>
        list.position >= position && (list.claims.get(key) !== holder || hasEnded(list.claimEnds.get(key), client.now()));
      return { words: `${nameOf(holder)} is already getting ${name}.`, until };
    },
  );

/** To release and claim again would let another shopper in between. */
export const keep = ({ key, name, holder, claimEnd }: Item): Action =>
  order(
    () => hold("keep", key),
    claimHasChanged(key, holder, claimEnd),
    ({ outcome: { verdict, position } }) =>
      verdict === "kept" ? undefined : { words: `You no longer have ${name}.`, until: (list) => list.position > position },
  );

export const release = ({ key, holder, claimEnd }: Item): Action =>
  order(
    async () => {
      const id = client.newId();
      noteRelease(id, key);
      const decided = await session.release(key, shopper).catch((error: unknown) => {
        if (error instanceof Refused) settleRelease(id, 0);
        throw error;
      });
      settleRelease(id, decided.outcome.position);
      return decided;
    },
    claimHasChanged(key, holder, claimEnd),
  );

/** It names the round and the items that the shopper saw, so it cannot buy what has been added or reworded since. */
export function checkOut({ round, items }: List): Action {
  const until = (list: List) => list.round > round;
  return order(
    () => session.checkout(shopper, round, { expect: items }),
    until,
    ({ outcome: { verdict } }) => {
      if (verdict === "lost") return { words: "That shop is already over. Nothing more was bought." };
      if (verdict === "changed") return { words: "The list has just changed, so nothing was bought. Have another look.", until };
    },
  );
}

/**
 * Ordered operations are never queued. The edits before them are sent first, so that they see those.
 * Once the list `hasMovedOn`, the same button does something else, so trying again is no longer safe.
 */
async function order(
  send: () => Promise<Decided>,
  hasMovedOn: (list: List) => boolean,
  tell?: (decided: Decided) => Notice | undefined,
): Action {
  if (!navigator.onLine || !(await outbox.flush({ signal: AbortSignal.timeout(FLUSH_TIMEOUT_MS) }))) return NO_SIGNAL;
  try {
    const decided = await send();
    return tell?.(decided);
  } catch (error) {
    if (!(error instanceof TrellisError)) throw error;
    if ((error instanceof Unknown ? error.last : error.code) === "no_majority") return CUT_OFF;
    if (error instanceof Refused) return { words: `That didn’t go through. ${error.message}` };
    return {
      words: "There was no answer. If it went through, the list will show it. It’s safe to try again.",
      until: hasMovedOn,
    };
  }
}
