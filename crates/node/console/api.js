// Asking nodes, by the same routes as any client. The browser asks each node itself, so that it sees both
// sides of a cut.

const PATIENCE_MS = 6000;
const REOPEN_MS = 1000;
const LABEL = "trellis-request";
const TIME = "trellis-time";
const FINAL = ["invalid", "unauthenticated", "forbidden"];

/** How far the last node that answered is ahead of this device. Nodes judge a claim by the time in its id. */
let clockLeadMs = 0;

export class Failure extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** It is kept for this tab only. */
export const setCredential = (credential) => sessionStorage.setItem("credential", credential.trim());

/** With a `label`, an error counts as the node's only if it repeats that. A gateway's own says nothing of the request. */
async function send(url, request, label) {
  const credential = sessionStorage.getItem("credential");
  const headers = { ...(credential && { authorization: `Bearer ${credential}` }), ...(label && { [LABEL]: label }) };
  const response = await fetch(url, { ...request, headers, cache: "no-store" });
  if (response.headers.has(TIME)) clockLeadMs = Number(response.headers.get(TIME)) - Date.now();
  if (label && response.headers.get(LABEL) !== label) throw new Error("the answer is not from the node");
  if (!response.ok) throw new Failure((await response.json()).error);
  return response;
}

export const get = (url, patienceMs = PATIENCE_MS) => send(url, { signal: AbortSignal.timeout(patienceMs) });

/** Only a `Failure` other than `unknown` means that it had no effect. */
export async function post(url, body) {
  const request = { method: "POST", body: JSON.stringify(body), signal: AbortSignal.timeout(PATIENCE_MS) };
  return (await send(url, request, String(Math.random()))).json();
}

/** A UUIDv7. A browser sends a request again by itself if a connection closes, and without an id it would take effect twice. */
export function newId() {
  const random = [...crypto.getRandomValues(new Uint8Array(9))].map((byte) => byte.toString(16).padStart(2, "0")).join("");
  const time = (Date.now() + clockLeadMs).toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${random.slice(0, 3)}-8${random.slice(3, 6)}-${random.slice(6)}`;
}

export const listUrl = (member, list) => `${member.url}/v1/lists/${encodeURIComponent(list)}`;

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

/** Calls `show` with a list's name and each of its states, all on one connection, until `signal` aborts. */
export async function watchAll(member, names, { show, signal }) {
  const tokens = new Map(names.map((name) => [name, ""]));
  while (!signal.aborted) {
    try {
      const body = JSON.stringify({ lists: Array.from(tokens, ([list, token]) => ({ list, token })) });
      for await (const [name, event] of events(await send(`${member.url}/v1/watch`, { method: "POST", body, signal }))) {
        if (event.error?.code === "session_lost") tokens.set(name, "");
        if (event.error) continue;
        tokens.set(name, event.token);
        show(name, event.list);
      }
    } catch (error) {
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
