// The parts of a token: what a node needs before it serves the session, and what the session's edits have seen.
//
// A prefix makes a node take only one. Tokens of format 4, which begin with `A`, take no prefix and stay whole.

const [NEEDS, SAW, MADE, SHOWN, RUN] = ["needs.", "saw.", "made.", "shown.", "run."];
export const MAYBE = "maybe.";

export const joined = (tokens: readonly string[]): string => tokens.filter(Boolean).join(",");
export const whole = (tokens: string): string => tokens.replaceAll(NEEDS, "");
export const needsNothing = (token: string): boolean => [SAW, MADE, MAYBE].some((start) => token.startsWith(start));
export const seesNothing = (token: string): boolean => token.startsWith(NEEDS);
export const isDivisible = (token: string): boolean => ["B", "C", SHOWN].some((start) => token.startsWith(start));

/** Whether it is of a repeated ordered operation, and has not seen what the answer shows. */
export const encloses = (token: string): boolean => token.startsWith("C");
export const asShown = (token: string): string => (encloses(token) ? SHOWN + token : token);

export const needsOf = (tokens: string): string => joined(tokens.split(",").map((token) => (needsNothing(token) ? "" : prefixed(NEEDS, token))));
export const sightOf = (tokens: string): string => joined(tokens.split(",").map((token) => (seesNothing(token) ? "" : prefixed(SAW, token))));
/** Of an edit's answer, the part that has seen just that edit. */
export const editOf = (answer: string): string => (isDivisible(whole(answer)) ? MADE + whole(answer) : "");
/** Of an edit's answer, the part that tells that edit from others' in a list's token. */
export const runOf = (answer: string): string => (isDivisible(whole(answer)) ? RUN + whole(answer) : "");

/** An edit under these gets `stale_token` if it matters whether it has seen what they have. */
export const maybeOf = (tokens: string): string => joined(sightOf(tokens).split(",").filter(needsNothing).map((token) => MAYBE + token));
export const withoutMaybe = (tokens: string): string => joined(tokens.split(",").filter((token) => !token.startsWith(MAYBE)));

/** What the answer to another's text needs. The prefix is doubled, so that a read does not take the preparer's edits for the session's. */
export const asForeign = (answer: string): string => prefixed(NEEDS + NEEDS, answer);
export const isForeign = (token: string): boolean => token.startsWith(NEEDS + NEEDS);
/** The list will show all that they need. Whole, they tell which edits a rescue can send again. */
export const forARead = (tokens: string): string => joined(tokens.split(",").map((token) => (isForeign(token) ? token : whole(token))));

const prefixed = (prefix: string, token: string): string => (isDivisible(token) ? prefix + token : token);
