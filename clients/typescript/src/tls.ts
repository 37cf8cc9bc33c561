/**
 * For Node.js only, whose `fetch` cannot be told to trust a private authority.
 *
 * @module
 */

import { readFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { Readable } from "node:stream";

import type { Fetch } from "./node.js";

/** A `fetch` for the client's options, which trusts the authority in this PEM file and no other. */
export function trusting(caFile: string | URL): Fetch {
  const agent = new Agent({ ca: readFileSync(caFile), keepAlive: true });
  return (url, { method, headers, body, signal }) =>
    new Promise((resolve, reject) => {
      const outgoing = request(url, { agent, method, headers, signal }, (incoming) => {
        // Only 200 is an answer, and a `Response` of some other statuses may have no body.
        const status = incoming.statusCode === 200 ? 200 : 500;
        const headers = Object.entries(incoming.headers).map(([name, value]): [string, string] => [name, `${value}`]);
        resolve(new Response(Readable.toWeb(incoming) as ReadableStream, { status, headers }));
      });
      outgoing.on("error", reject).end(body);
    });
}
