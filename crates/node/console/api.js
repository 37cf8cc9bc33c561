// Asking nodes, by the same routes as any client. The browser asks each node itself, so that it sees both
// sides of a cut.

const PATIENCE_MS = 6000;
const REOPEN_MS = 1000;
const LABEL = "trellis-request";
const TIME = "trellis-time";
const FINAL = ["invalid", "unauthenticated", "forbidden"];
/** Whichever copy of a request came first was refused in the same way. */
const OF_EVERY_COPY = ["invalid", "forbidden", "id_reused"];
const CLOCK_READING_LASTS_MS = 60_000;

/** By each node's origin: how far its clock is ahead of this page's monotonic one, and when it said so. */
const clocks = new Map();

export class Failure extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }

  /** A browser sends a request again by itself if a connection closes, and tells nobody. So a refusal may be of a second copy. */
  get isOfEveryCopy() {
    return OF_EVERY_COPY.includes(this.code);
  }
}

/** It is kept for this tab only. With a character that no header can carry, no node would be asked, and so none would refuse it. */
export const setCredential = (credential) => sessionStorage.setItem("credential", credential.trim().replace(/[^!-~]/g, "?"));

/** With a `label`, an error counts as the node's only if it repeats that. A gateway's own says nothing of the request. */
async function send(url, request, label) {
  const credential = sessionStorage.getItem("credential");
  const headers = { ...(credential && { authorization: `Bearer ${credential}` }), ...(label && { [LABEL]: label }) };
  const response = await fetch(url, { ...request, headers, cache: "no-store" });
  if (response.headers.has(TIME)) {
    const at = performance.now();
    clocks.set(new URL(response.url).origin, { leadMs: Number(response.headers.get(TIME)) - at, at });
  }
  if (label && response.headers.get(LABEL) !== label) throw new Error("the answer is not from the node");
  if (!response.ok) throw new Failure((await response.json()).error);
  return response;
}

export const get = (url, patienceMs = PATIENCE_MS) => send(url, { signal: AbortSignal.timeout(patienceMs) });

/** Only a `Failure` other than `unknown` means that the copy which it answers had no effect. */
export async function post(url, body) {
  const request = { method: "POST", body: JSON.stringify(body), signal: AbortSignal.timeout(PATIENCE_MS) };
  return (await send(url, request, String(Math.random()))).json();
}

/** Nodes judge a claim by the time in its id. This device's clock may be wrong, and so may a node's, so it is their median. */
export function now() {
  const newest = Math.max(...Array.from(clocks.values(), ({ at }) => at));
  const recent = [...clocks.values()].filter(({ at }) => at >= newest - CLOCK_READING_LASTS_MS);
  const times = recent.map(({ leadMs }) => Math.round(performance.now() + leadMs)).sort((a, b) => a - b);
  const own = Date.now();
  const [lower, upper] = [times[(times.length - 1) >> 1] ?? own, times[times.length >> 1] ?? own];
  // The device breaks a tie.
  return Math.abs(lower - own) < Math.abs(upper - own) ? lower : upper;
}

/** A UUIDv7. A browser sends a request again by itself if a connection closes, and without an id it would take effect twice. */
export function newId() {
  const random = [...crypto.getRandomValues(new Uint8Array(9))].map((byte) => byte.toString(16).padStart(2, "0")).join("");
  const time = now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${random.slice(0, 3)}-8${random.slice(3, 6)}-${random.slice(6)}`;
}

export function listUrl(member, list) {
  // The browser would take it for a step in the path, and ask about another list.
  if (list === "." || list === "..") throw new Failure({ code: "invalid", message: "A browser cannot name this list. Use the command line" });
  return `${member.url}/v1/lists/${encodeURIComponent(list)}`;
}

/** Calls `show` with each state of a list from `token` on, and `fail` with each interruption, until `signal` aborts. */
export async function watch(member, list, { show, fail, signal, token = "" }) {
  while (!signal?.aborted) {
    try {
      // `EventSource` cannot send a credential.
      for await (const event of events(await send(`${listUrl(member, list)}/watch?token=${token}`, { signal }))) {
        if (event.error) throw new Failure(event.error);
        if (signal?.aborted) return;
        token = event.token;
        show(event.list, token);
      }
    } catch (error) {
      if (signal?.aborted) return;
      fail(error);
      if (FINAL.includes(error.code)) return;
      if (error.code === "session_lost") token = "";
    }
    await new Promise((resolve) => setTimeout(resolve, REOPEN_MS));
  }
}

/** Calls `show` with a list's name and each of its states, and `fail` with the name of each that is interrupted, until `signal` aborts. */
export async function watchAll(member, names, { show, fail, signal }) {
  const tokens = new Map(names.map((name) => [name, ""]));
  while (!signal.aborted) {
    const renewal = new AbortController();
    try {
      const body = JSON.stringify({ lists: Array.from(tokens, ([list, token]) => ({ list, token })) });
      const request = { method: "POST", body, signal: AbortSignal.any([signal, renewal.signal]) };
      for await (const [name, event] of events(await send(`${member.url}/v1/watch`, request))) {
        if (event.error) {
          if (event.error.code === "session_lost") tokens.set(name, "");
          fail(name);
          // Only a new request watches that list again. Not at once, or the others might never be shown.
          setTimeout(() => renewal.abort(), PATIENCE_MS);
        } else {
          tokens.set(name, event.token);
          show(name, event.list);
        }
      }
    } catch (error) {
      if (!renewal.signal.aborted) names.forEach((name) => fail(name));
      if (FINAL.includes(error.code)) return;
    }
    await new Promise((resolve) => setTimeout(resolve, REOPEN_MS));
  }
}

async function* events(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let unfinished = ""; ; ) {
    const { done, value } = await reader.read();
    if (done) return;
    const lines = (unfinished + value).split("\n");
    unfinished = lines.pop();
    yield* lines.filter((line) => line.startsWith("data:")).map((line) => JSON.parse(line.slice("data:".length)));
  }
}
