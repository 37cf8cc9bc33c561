// A `trellis demo` on free ports, and a real browser to look at it.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { chromium } from "playwright-core";

const TARGET = process.env.CARGO_TARGET_DIR ?? fileURLToPath(new URL("../../../../target", import.meta.url));
export const BINARY = resolve(process.env.TRELLIS ?? join(TARGET, "debug/trellis"));
/** Of 200. The Fetch standard forbids port 10080. */
const FIRST_PORT = Number(process.env.PORT ?? 10_100);
/** Far longer than anything takes, even on a slow and busy machine. */
export const PATIENCE_MS = 60_000;

export async function startDemo() {
  for (let attempt = 0; attempt < 5; attempt += 1) {
    const dir = mkdtempSync(join(tmpdir(), "trellis-console-"));
    const manifest = join(dir, "cluster.json");
    const port = String(FIRST_PORT + 20 * Math.floor(10 * Math.random()));
    const flags = ["--dir", dir, "--port", port, "--set", "shards=64"];
    const demo = spawn(BINARY, ["demo", ...flags], { stdio: ["ignore", "ignore", "inherit"] });
    const ended = once(demo, "close").then(() => rmSync(dir, { recursive: true }));
    while (demo.exitCode === null && !existsSync(manifest)) await sleep(50);
    if (demo.exitCode !== null) continue;
    return {
      nodes: JSON.parse(readFileSync(manifest)).nodes,
      order: (...words) => execFileSync(BINARY, ["demo", ...words, "--dir", dir]),
      stop: () => (demo.kill(), ended),
    };
  }
  throw new Error("the demo does not start");
}

/** A cluster of one node with TLS and credentials. It may not be listening yet. */
export function startSecuredNode() {
  const cwd = mkdtempSync(join(tmpdir(), "trellis-console-"));
  const run = (line) => execFileSync(BINARY, line.split(" "), { cwd, encoding: "utf8", stdio: "pipe" });
  run("cert init");
  run("cert node alone 127.0.0.1");
  const port = 9000 + 3 * Math.floor(300 * Math.random());
  const addresses = [0, 1, 2].map((offset) => `127.0.0.1:${port + offset}`);
  const flags = `--name alone --shards 8 --threads 1 --secret-file certs/secret
    --listen-http ${addresses[0]} --listen-grpc ${addresses[1]} --listen-peer ${addresses[2]}
    --tls-authority certs/ca.crt --tls-certificate certs/alone.crt --tls-key certs/alone.key`;
  const node = spawn(BINARY, ["serve", ...flags.split(/\s+/)], { cwd, stdio: "ignore" });
  const ended = once(node, "close").then(() => rmSync(cwd, { recursive: true }));
  return {
    url: `https://${addresses[0]}`,
    credential: (rights) => run(`credential ${rights} --secret-file certs/secret`),
    stop: () => (node.kill(), ended),
  };
}

/** A stranger's name that leads the browser to this machine. */
export const REBOUND_NAME = "rebound.example";

/** `CHROMIUM` names the browser, if it is not `chromium` on the path. */
export function startBrowser() {
  const onPath = process.env.PATH.split(delimiter).map((folder) => join(folder, "chromium"));
  const args = [`--host-resolver-rules=MAP ${REBOUND_NAME} 127.0.0.1`, "--no-proxy-server"];
  return chromium.launch({ executablePath: process.env.CHROMIUM ?? onPath.find(existsSync), args });
}

/** The second click is at the same spot, whatever is there once `between` has ended. */
const doubleClick = (second) => async (button, between) => {
  // So that this is no second click itself.
  await sleep(1000);
  await button.hover();
  // The row may be drawn anew at any time, and then has no box.
  let box;
  while (!(box = await button.boundingBox()));
  const [page, { x, y, width, height }] = [button.page(), box];
  const devtools = await page.context().newCDPSession(page);
  const click = async (timestamp, clickCount) => {
    for (const type of ["mousePressed", "mouseReleased"]) {
      await devtools.send("Input.dispatchMouseEvent", { type, x: x + width / 2, y: y + height / 2, button: "left", clickCount, timestamp });
    }
  };
  const began = Date.now() / 1000;
  await click(began, 1);
  await between();
  await click(began + second.afterSeconds, second.clickCount);
};

/** The events carry their own times, so a busy machine cannot make two clicks of one double click. */
export const doubleClicks = {
  "that the system counts": doubleClick({ afterSeconds: 0.8, clickCount: 2 }),
  "of two quick taps": doubleClick({ afterSeconds: 0.4, clickCount: 1 }),
};

/** The claims of this shopper pass for ones that an accepted loss has left in doubt, on a page that `losesHolder`. */
export const LOST_HOLDER = "~";

/** Loads the page anew, and takes that name out of all that its watches get. */
export async function losesHolder(page) {
  await page.addInitScript((lost) => {
    const { fetch } = window;
    window.fetch = async (...request) => {
      const response = await fetch(...request);
      if (!response.url.includes("/watch")) return response;
      const transform = (bytes, stream) => stream.enqueue(bytes.filter((byte) => byte !== lost));
      return Object.defineProperty(response, "body", { value: response.body.pipeThrough(new TransformStream({ transform })) });
    };
  }, LOST_HOLDER.charCodeAt(0));
  await page.reload();
}
