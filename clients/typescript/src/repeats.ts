// The terms on which an edit may be sent again.
//
// A `remove` that is repeated as it was would also take what others have added since. And nodes know an edit's id for
// only so long, after which a repeat would count twice. Both go by when the caller *first* made the call, so that is
// remembered for a caller who makes it again under its id.
//
// The first copy is as dangerous: it may be held up on its way, and arrive after a repeat has been answered. So it too
// goes with `only_seen`. To take what its replica has all the same, it carries the token of a read that is made for it.
//
// A decrease cannot go that way, since with `only_seen` it would not add up with concurrent changes. Instead nodes refuse
// a copy that comes late, and a call does not end while a copy that is in doubt could still be taken.
//
// A repeat in another process needs the same terms. They travel as a `Handover`, in the token of the call's `Unknown`.

import { Moment, type Clock } from "./clock.js";

/** What an edit takes away of an item: a decrease takes a part, and a `remove` or `set` all. */
export type Takes = "nothing" | "part" | "all";

/** Nodes know an edit's id for at least a minute. The rest is for the way there. */
const REPEAT_EDITS_FOR_MS = 50_000;
/** An edit that leaves later than this may meet what its caller could not have meant. */
export const LATE_AFTER_MS = 1000;
/** An edit that another process hands over counts as at least this old. */
export const HANDED_OVER_AFTER_MS = 2 * LATE_AFTER_MS;
/** For how long after it has left a node may take a decrease without `only_seen`: 2 s for the way, and 1 s to get the list. */
export const DECREASE_LANDS_WITHIN_MS = 3000;
/** A list that was read only for `only_seen` serves the decreases that follow this closely. */
export const GLANCE_LASTS_MS = 1000;
/** Further than any node lets an id be ahead of its clock. */
const MAX_REMEMBERED_MS = 3_600_000;

/** What every copy of an edit must have in common with the first. */
export interface FirstCopy {
  writer: string;
  number: number;
  made: Moment;
  takes: Takes;
  /** For `only_seen`: the token of the last list that was shown before the call was made. */
  seen?: string;
}

export function needsOnlySeen({ takes, made, seen }: FirstCopy, mayBeRepeat: boolean): boolean {
  const isLate = made.ageMs > LATE_AFTER_MS && seen !== undefined;
  return (takes === "all" && mayBeRepeat) || (takes !== "nothing" && isLate);
}

export function isTooOldToRepeat({ made }: FirstCopy): boolean {
  return made.ageMs > REPEAT_EDITS_FOR_MS;
}

/**
 * The terms of an edit in doubt, as one more part of a session's token. Every client writes and reads it alike.
 *
 * Its text is `edit.ID.WRITER.NUMBER-MADE`, and then each token of `seen` after a dot. No node's token has a dot.
 */
export type Handover = Pick<FirstCopy, "writer" | "number" | "seen"> & {
  /** When the call was first made, by that device's clock. The time in the id may be from one node whose clock was ahead. */
  made?: Moment;
};

const HANDOVER = /^edit\.([^.]+)\.([^.]+)\.([0-9]{1,15})(?:-([0-9]{1,15}))?(?:\.(.+))?$/;

export function handoverText(id: string, { writer, number, made, seen = "" }: Handover): string {
  return ["edit", id, writer, made ? `${number}-${made.unixMs}` : number, ...seen.split(",").filter(Boolean)].join(".");
}

/** The parts of a token that are for the nodes, and the handovers by their ids. */
export function splitHandovers(token: string): { plain: string; handovers: Map<string, Handover> } {
  const [plain, handovers] = [new Array<string>(), new Map<string, Handover>()];
  for (const part of token.split(",")) {
    const [, id, writer, number, madeMs, seen] = HANDOVER.exec(part) ?? [];
    const made = madeMs ? new Moment(Number(madeMs)) : undefined;
    if (id && writer) handovers.set(id, { writer, number: Number(number), made, seen: seen?.replace(/\./g, ",") });
    else plain.push(part);
  }
  return { plain: plain.join(","), handovers };
}

/** The edits that a caller may make again: those that take something away, ended in doubt, or have ids that it gave. */
export class FirstCopies {
  /** Oldest first. */
  readonly #copies = new Map<string, { id: string; copy: FirstCopy }>();

  constructor(readonly clock: Clock) {}

  get(path: string, id: string): FirstCopy | undefined {
    return this.#copies.get(`${path}/${id}`)?.copy;
  }

  /** Forgets an edit only once the time in its id is enough to stop a repeat, or no node can have taken that id. */
  remember(path: string, id: string, copy: FirstCopy): void {
    for (const [name, old] of this.#copies) {
      const [ageMs, byIdMs] = [old.copy.made.ageMs, this.clock.momentOf(old.id).ageMs];
      if (Math.min(ageMs, byIdMs) <= REPEAT_EDITS_FOR_MS && ageMs <= MAX_REMEMBERED_MS) break;
      this.#copies.delete(name);
    }
    this.#copies.set(`${path}/${id}`, { id, copy });
  }
}
