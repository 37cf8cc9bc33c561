// The parts of a token: what a node needs before it serves the session, and what the session's edits have seen.
//
// A prefix makes a node take only one. Tokens of format 4, which begin with `A`, take no prefix and stay whole.

const [NEEDS, SAW, MADE, SHOWN] = ["needs.", "saw.", "made.", "shown."];

export const joined = (tokens: readonly string[]): string => tokens.filter(Boolean).join(",");
export const whole = (tokens: string): string => tokens.replaceAll(NEEDS, "");
export const needsNothing = (token: string): boolean => token.startsWith(SAW) || token.startsWith(MADE);
export const seesNothing = (token: string): boolean => token.startsWith(NEEDS);
export const isDivisible = (token: string): boolean => ["B", "C", SHOWN].some((start) => token.startsWith(start));

/** Whether it is of a repeated ordered operation, and has not seen what the answer shows. */
export const encloses = (token: string): boolean => token.startsWith("C");
export const asShown = (token: string): string => (encloses(token) ? SHOWN + token : token);

export const needsOf = (tokens: string): string => joined(tokens.split(",").map((token) => (needsNothing(token) ? "" : prefixed(NEEDS, token))));
export const sightOf = (tokens: string): string => joined(tokens.split(",").map((token) => (seesNothing(token) ? "" : prefixed(SAW, token))));
/** Of an edit's answer, the part that has seen just that edit. */
export const editOf = (answer: string): string => (isDivisible(whole(answer)) ? MADE + whole(answer) : "");

const prefixed = (prefix: string, token: string): string => (isDivisible(token) ? prefix + token : token);
