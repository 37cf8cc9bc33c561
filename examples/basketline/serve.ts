// Starts `trellis demo`, and serves the app's files. There is no backend: the browser talks to the nodes itself.

import { spawn } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { context, stop } from "esbuild";
import { Client } from "trellis-client";
import { type LISTS, newItem, retitle, setNote } from "./src/model";

const { TRELLIS = "trellis", TRELLIS_DIR = "trellis-demo", PORT = "7100" } = process.env;
const origin = `http://127.0.0.1:${PORT}`;
const dir = String(parseArgs({ options: { dir: { type: "string" } }, strict: false }).values.dir ?? TRELLIS_DIR);

type Sample = [name: string, quantity: number, note?: string];
const SAMPLES: Record<(typeof LISTS)[number], [title: string, ...items: Sample[]]> = {
  "basketline/weekly": [
    "Weekly shop",
    ["Oat milk", 2, "The barista one"],
    ["Sourdough", 1, "Sliced, please"],
    ["Lemons", 4],
    ["Crème fraîche", 1],
  ],
  "basketline/party": ["Saturday’s party", ["Candles", 8], ["Lemonade", 6, "Cloudy"]],
  "basketline/garden": ["Garden"],
};

/** Gives the address of a node in each region, once they are ready. */
async function startDemo(): Promise<Record<string, string>> {
  const flags = ["--set", `allowed_origins=["${origin}", "http://localhost:${PORT}"]`, ...process.argv.slice(2)];
  const demo = spawn(TRELLIS, ["demo", ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  demo.on("exit", (status) => process.exit(status ?? 1));
  for (const event of ["SIGINT", "SIGTERM", "exit"]) process.on(event, () => demo.kill());
  await new Promise<void>((ready) => createInterface(demo.stdout).on("line", (line) => line.startsWith("Ready") && ready()));
  const nodes: { region: string; http: string }[] = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8")).nodes;
  return Object.fromEntries(nodes.map(({ region, http }) => [region, `http://${http}`]));
}

async function addSamples(client: Client): Promise<void> {
  for (const [name, [title, ...samples]] of Object.entries(SAMPLES)) {
    const session = client.session(name);
    if ((await session.read()).list.fields.has("title")) continue;
    const edits = samples.flatMap(([name, quantity, note = ""], index) => {
      // Before any key that begins with a time.
      const key = `00${index}`;
      return [...newItem(key, name, quantity), setNote(key, note)];
    });
    await session.batch([retitle(title), ...edits]);
  }
}

console.log("Starting five regions…");
const regions = await startDemo();
await addSamples(new Client(Object.values(regions)));
const here = (path: string) => fileURLToPath(new URL(path, import.meta.url));
const app = await context({
  entryPoints: ["main.tsx", "offline.ts", "style.css"].map((name) => here(`src/${name}`)),
  outdir: here("public"),
  write: false,
  bundle: true,
  format: "esm",
  loader: { ".woff2": "dataurl" },
  define: { REGIONS: JSON.stringify(regions) },
});
// Left to itself, esbuild's process can outlive this one, and keep the port.
process.on("exit", stop);
await app.serve({ servedir: here("public"), host: "127.0.0.1", port: Number(PORT) });
console.log(`
Basketline is ready. Open these side by side:

  ${origin}/?shopper=Ann&region=west
  ${origin}/?shopper=Bob&region=east

Then try \`${TRELLIS} demo cut east --dir ${dir}\`, and \`heal\`. Ctrl-C stops everything.`);
