/**
 * For Node.js only, whose `fetch` cannot be told to trust a private authority.
 *
 * @module
 */

import { readFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { Readable } from "node:stream";
import type { TLSSocket } from "node:tls";

import type { Fetch } from "./wire.js";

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
      let socket: TLSSocket | undefined;
      outgoing.on("socket", (it) => (socket = it as TLSSocket));
      // Nothing is sent before the node is verified, so a deadline that ends a handshake leaves no doubt.
      const isUnsent = () => signal.aborted && !socket?.authorized;
      const unsent = () => Object.assign(new Error("the handshake did not end in time"), { code: "CONNECT_TIMEOUT" });
      // If a firewall has forgotten this connection, it has forgotten the idle ones too.
      const closeIdle = () => Object.values(agent.freeSockets).flat().forEach((idle) => idle?.destroy());
      outgoing.on("error", () => signal.aborted && outgoing.reusedSocket && closeIdle());
      outgoing.on("error", (error) => reject(isUnsent() ? unsent() : error)).end(body);
    });
}
