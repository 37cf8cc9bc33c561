// The plain calls that a prepared edit waits for. Its text carries them, since after a crash nobody else could send them.
//
// Their texts are parts of its token. A library that knows nothing of them passes them on, and a node skips them.
// Each may name all before it. So its `after` may begin with `k:n`, which stands for the first n ids in that of call k.

import { joined } from "./parts.js";
import { PREFIX, parse, takes, toText, type Sealed } from "./sealed.js";

export function pack(edit: Sealed, calls: readonly Sealed[]): string {
  const latest = new Map<string, number>();
  const shortened = ({ after = [], ...call }: Sealed, number: number): Sealed => {
    if (after.length === 0) return call;
    const kind = `${after[0]} ${takes(call) === "nothing"}`;
    const like = latest.get(kind);
    latest.set(kind, number);
    if (like === undefined) return { ...call, after };
    const differs = after.findIndex((id, at) => id !== calls[like]!.after![at]);
    const shared = differs < 0 ? after.length : differs;
    return { ...call, after: [`${like}:${shared}`, ...after.slice(shared)] };
  };
  return toText({ ...edit, token: joined([edit.token, ...calls.map(shortened).map(toText)]) });
}

/** Some stored texts have their calls in `earlier`. */
export function unpack({ earlier, ...edit }: Sealed): { edit: Sealed; calls: Sealed[] } {
  const [parts, calls] = [String(edit.token).split(","), [] as Sealed[]];
  for (const call of (Array.isArray(earlier) ? earlier : parts).flatMap((text) => parse(String(text)) ?? [])) {
    const short = /^(\d+):(\d+)$/.exec(String(call.after?.[0]));
    const like = short && calls[Number(short[1])];
    calls.push(like ? { ...call, after: [...(like.after ?? []).slice(0, Number(short[2])), ...call.after!.slice(1)] } : call);
  }
  return { edit: { ...edit, token: joined(parts.filter((part) => !part.startsWith(PREFIX))) }, calls };
}
