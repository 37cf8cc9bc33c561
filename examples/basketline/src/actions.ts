// What a shopper can do, and what to say if it does not work out. Each gives those words, or none.

import { type Decided, type Edit, Refused, TrellisError, Unknown } from "trellis-client";
import type { Item } from "./model";
import { outbox, session, settings } from "./trellis";

export type Action = Promise<string | undefined>;

const { shopper, region, seconds } = settings;
const FLUSH_TIMEOUT_MS = 8000;
const NO_SIGNAL = "Claims and checkouts need a connection, so that only one of you gets each. Try again when you’re back online.";

export async function edit(edits: Edit | Edit[]): Action {
  try {
    await outbox.queue(edits);
  } catch (error) {
    return `That change wasn’t saved. ${error instanceof Error ? error.message : error}`;
  }
}

export const claim = ({ key, name }: Item): Action =>
  order(
    () => session.claim(key, shopper, { forSeconds: Number(seconds) }),
    ({ outcome: { verdict, holder } }) => {
      if (verdict === "absent") return `${name} is no longer on the list.`;
      // A second try loses to the shopper's own first one.
      return holder === shopper ? undefined : `${holder} is already getting ${name}.`;
    },
  );

export const release = ({ key }: Item): Action => order(() => session.release(key, shopper));

/** It names the round that the shopper saw, so a second tap cannot buy the next one. */
export const checkOut = (round: number): Action =>
  order(
    () => session.checkout(shopper, round),
    ({ outcome }) => (outcome.verdict === "lost" ? "That shop was already checked out. It’s under Receipts." : undefined),
  );

/** Ordered operations are never queued. The edits before them are sent first, so that they see those. */
async function order(send: () => Promise<Decided>, tell?: (decided: Decided) => string | undefined): Action {
  if (!navigator.onLine || !(await outbox.flush({ signal: AbortSignal.timeout(FLUSH_TIMEOUT_MS) }))) return NO_SIGNAL;
  try {
    const decided = await send();
    return tell?.(decided);
  } catch (error) {
    if (!(error instanceof TrellisError)) throw error;
    if ((error instanceof Unknown ? error.last : error.code) === "no_majority") {
      return `The ${region} region is cut off from the others, so it can’t confirm claims or checkouts. You can still edit the list.`;
    }
    if (error instanceof Refused) return `That didn’t go through. ${error.message}`;
    return "There was no answer. If it went through, the list will show it. It’s safe to try again.";
  }
}
