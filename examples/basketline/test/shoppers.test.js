// Two shoppers in a real browser, on five real nodes. Ann is in the west and Bob in the east.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  BINARY,
  doubleClicks,
  LOST_HOLDER,
  losesHolder,
  PATIENCE_MS,
  startBrowser,
} from "../../../crates/node/console/test/stage.js";

/** The app's. The demo has the next 17. */
const PORT = Number(process.env.PORT ?? 10_300);
const dir = mkdtempSync(join(tmpdir(), "trellis-basketline-"));
const order = (...words) => execFileSync(BINARY, ["demo", ...words, "--dir", dir]);
let app, ended, browser;

before(async () => {
  const env = { ...process.env, PORT, TRELLIS: BINARY };
  const flags = ["--dir", dir, "--port", String(PORT + 1), "--set", "shards=64"];
  app = spawn(process.execPath, ["--import", "tsx", "serve.ts", ...flags], { env, stdio: ["ignore", "pipe", "inherit"] });
  ended = once(app, "close");
  browser = await startBrowser();
  for await (const line of createInterface(app.stdout)) if (line.includes("is ready")) return app.stdout.resume();
  throw new Error("the app does not start");
});

after(async () => {
  app.kill();
  await Promise.all([ended, browser?.close()]);
  rmSync(dir, { recursive: true });
});

async function eventually(read, expected) {
  for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(50)) {
    try {
      return assert.deepEqual(await read(), expected);
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

/** Each has a browser profile of their own. The test fails if the page throws or breaks its own policy. */
async function shopper(t, query) {
  const context = await browser.newContext();
  const [page, faults] = [await context.newPage(), []];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => faults.push(error));
  page.on("console", (message) => message.text().includes("Content Security") && faults.push(message.text()));
  t.after(async () => {
    await context.close();
    assert.deepEqual(faults, []);
  });
  // On a machine with no network but loopback, Chromium says that it is offline, unless it emulates one.
  const devtools = await context.newCDPSession(page);
  const signal = async (isOn) => {
    await context.setOffline(!isOn);
    const network = { offline: !isOn, latency: 1, downloadThroughput: -1, uploadThroughput: -1 };
    await devtools.send("Network.overrideNetworkState", network);
  };
  await signal(true);
  await page.goto(`http://127.0.0.1:${PORT}/?${new URLSearchParams(query)}`);
  const row = (name) => page.getByRole("listitem", { name, exact: true });
  const type = async (field, text) => {
    await field.fill(text);
    await field.press("Enter");
  };
  const rows = () =>
    page.locator(".row").evaluateAll((rows) =>
      rows.map((row) => {
        const parts = row.querySelectorAll(".name, .note, .stepper span, .tag, .holder b");
        return Array.from(parts, (part) => part.value ?? part.textContent)
          .filter(Boolean)
          .join(" | ");
      }),
    );
  return {
    page,
    row,
    type,
    add: (name) => type(page.getByLabel("New item"), name),
    press: (name, button) => row(name).getByRole("button", { name: button }).press("Enter"),
    sees: (...expected) => eventually(async () => (await rows()).sort(), expected.sort()),
    isTold: (words) => page.getByRole("alert").getByText(words).waitFor(),
    signal,
    /** Presses a button whenever it is idle and matches, until `isDone`. On a busy machine a try may go unanswered. */
    insists: (within, selector, isDone) =>
      eventually(async () => {
        if (await isDone()) return true;
        await within.evaluate((it, selector) => it.querySelector(`${selector}[aria-busy=false]`)?.click(), selector);
      }, true),
  };
}

async function couple(t, list, more = {}) {
  return [
    await shopper(t, { shopper: "Ann", region: "west", list: `basketline/${list}` }),
    await shopper(t, { shopper: "Bob", region: "east", list: `basketline/${list}`, ...more }),
  ];
}

const FREE = ".claim:not(.mine, .theirs)";
const shows = (within, text) => () => within.getByText(text).isVisible();
const claims = ({ insists, row }, name) => insists(row(name), FREE, shows(row(name), "You have it"));
const checksOut = ({ insists, page }) => insists(page.getByRole("main"), "footer button", shows(page, "Nothing to buy"));

test("edits made without a signal outlast a reload and a checkout, and count once", async (t) => {
  const [ann, bob] = await couple(t, "party");
  await bob.sees("Candles | 8", "Lemonade | Cloudy | 6");
  await bob.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));

  await bob.signal(false);
  await bob.page.getByText("You’re offline").waitFor();
  await bob.add("Cafe\u0301");
  await bob.press("Candles", "One more");
  await bob.press("Lemonade", "I’ll get it");
  await bob.isTold("need a connection");
  const waiting = ["Cafe\u0301 | Not sent yet | 1", "Candles | Not sent yet | 9", "Lemonade | Cloudy | 6"];
  await bob.sees(...waiting);
  await bob.page.reload();
  await bob.sees(...waiting);

  await ann.sees("Candles | 8", "Lemonade | Cloudy | 6");
  await checksOut(ann);
  await ann.add("Café");
  await ann.sees("Café | 1");
  await ann.add("CAFE\u0301");
  await ann.sees("Café | 2");

  await bob.signal(true);
  for (const { sees, page } of [ann, bob]) {
    await sees("Candles | 1", "Cafe\u0301 | Listed twice | 1", "Café | Listed twice | 2");
    await page.getByText("2 items, checked out by Ann").waitFor();
    assert.deepEqual(await page.locator(".receipt li").allTextContents(), ["Candles  × 8", "Lemonade  × 6"]);
    await page.getByText("Online", { exact: true }).waitFor();
    await page.getByText("need a connection").waitFor({ state: "hidden" });
  }
});

test("a region that is cut off edits but cannot claim, and a rename there makes no second holder", async (t) => {
  const [ann, bob] = await couple(t, "weekly");
  const rest = ["Sourdough | Sliced, please | 1", "Crème fraîche | 1"];
  for (const { sees } of [ann, bob]) await sees("Oat milk | The barista one | 2", "Lemons | 4", ...rest);

  order("cut", "east");
  t.after(() => order("heal"));
  await claims(ann, "Lemons");
  await ann.press("Oat milk", "One more");
  await bob.type(bob.row("Lemons").getByLabel("Name"), "Limes");
  await bob.press("Oat milk", "One more");
  await bob.sees("Oat milk | The barista one | 3", "Limes | 4", ...rest);
  await bob.insists(bob.row("Limes"), FREE, shows(bob.page, "The east region is cut off"));
  await ann.sees("Oat milk | The barista one | 3", "Lemons | 4 | You have it", ...rest);

  order("heal");
  await ann.sees("Oat milk | The barista one | 4", "Limes | 4 | You have it", ...rest);
  await bob.sees("Oat milk | The barista one | 4", "Limes | 4 | Ann has it", ...rest);
  assert.match(await bob.row("Limes").locator("small").textContent(), /^(1[0-5]|[5-9]) min left$/);
  await bob.page.getByText("The east region is cut off").waitFor({ state: "hidden" });
  await bob.insists(bob.row("Limes"), ".theirs", shows(bob.page, "Ann is already getting Limes"));

  await ann.insists(ann.row("Limes"), ".mine", () => ann.row("Limes").locator(".mine").isHidden());
  await bob.page.getByText("Ann is already getting Limes").waitFor({ state: "hidden" });
  await claims(bob, "Limes");
  await ann.sees("Oat milk | The barista one | 4", "Limes | 4 | Bob has it", ...rest);
});

test("the claim of a shopper who vanishes ends by itself, and text stays text", async (t) => {
  const markup = "<img src=x onerror=boom()>";
  const [ann, bob] = await couple(t, "garden", { shopper: markup, seconds: 2 });
  const elsewhere = await shopper(t, { shopper: "Cy", region: "north" });
  await eventually(() => ann.page.getByLabel("Title").inputValue(), "Garden");
  await ann.type(ann.page.getByLabel("Title"), `Shed ${markup}`);
  await ann.add(markup);
  await ann.type(ann.row(markup).getByLabel("Note"), "<b>&amp;");
  await bob.sees(`${markup} | <b>&amp; | 1`);
  await elsewhere.page.getByRole("link", { name: `Shed ${markup} 1` }).waitFor();

  // The claim is too short to be sure that a page shows it, so this looks at the node's answer.
  let hasWon = false;
  bob.page.on("response", async (response) => {
    if (response.url().endsWith("/claim")) hasWon ||= /"holder":"<img/.test(await response.text().catch(() => ""));
  });
  await bob.insists(bob.row(markup), FREE, () => hasWon);
  await bob.page.close();

  await claims(ann, markup);
  await checksOut(ann);
  await ann.page.locator(".receipt li").getByText(markup).waitFor();
  for (const { page } of [ann, elsewhere]) assert.equal(await page.locator("img:not(.brand img)").count(), 0);
});

const nodeIn = (name) => JSON.parse(readFileSync(join(dir, "cluster.json"))).nodes.find(({ region }) => region === name);

/** Sends an operation to a node that no shopper uses, until it succeeds. */
async function postInTheSouth(path, body) {
  const url = `http://${nodeIn("south").http}${path}`;
  await eventually(async () => (await fetch(url, { method: "POST", body })).ok, true);
}

const erase = (list) => postInTheSouth(`/v1/lists/basketline%2F${list}/erase`, '{"sync": "all"}');

/** Ann and Bob, on a list that has just these items. */
async function coupleWith(t, names, more) {
  await erase("party");
  const both = await couple(t, "party", more);
  for (const { page } of both) await page.getByRole("link", { name: /^Weekly shop/ }).waitFor();
  for (const name of names) await both[0].add(name);
  for (const { sees } of both) await sees(...names.map((name) => `${name} | 1`));
  return both;
}

for (const [how, doubleClick] of Object.entries(doubleClicks)) {
  test(`a double click ${how} acts once`, async (t) => {
    const [ann, bob] = await coupleWith(t, ["Tea", "Jam", "Figs", "Rice"]);
    const button = (name, label) => ann.row(name).getByRole("button", { name: label });
    const orders = [];
    ann.page.on("request", (request) => /\/(release|checkout)$/.test(request.url()) && orders.push(request.postDataJSON()));

    await doubleClick(button("Tea", "Remove"), () => ann.row("Tea").waitFor({ state: "hidden" }));
    await doubleClick(button("Jam", "One fewer"), () => ann.row("Jam").waitFor({ state: "hidden" }));
    await doubleClick(button("Rice", "One more"), () => {});
    await bob.sees("Figs | 1", "Rice | 3");
    await doubleClick(button("Figs", "I’ll get it"), () => ann.row("Figs").locator(".mine[aria-busy=false]").waitFor());
    await doubleClick(ann.page.getByRole("button", { name: "Check out" }), async () => {
      await bob.sees();
      for (const name of ["Salt", "Oil"]) await bob.add(name);
      await ann.sees("Salt | 1", "Oil | 1");
    });

    await ann.press("Salt", "One more");
    await bob.sees("Salt | 2", "Oil | 1");
    assert.equal(new Set(orders.map(({ id }) => id)).size, 1, "one checkout, and no release");
    await eventually(() => bob.page.locator(".receipt li").allTextContents(), ["Figs Ann × 1", "Rice  × 3"]);
  });
}

const textOf = (page) =>
  page.evaluate(() => [document.body.textContent, ...Array.from(document.querySelectorAll("textarea"), (it) => it.value)].join());

test("erased text leaves open pages and other lists' copies, and a late + does not bring it back", async (t) => {
  const [ann, bob] = await coupleWith(t, ["Secret cake"]);
  await checksOut(ann);
  await ann.type(ann.page.getByLabel("Title"), "Secret party");
  await ann.add("Secret candles");
  await claims(ann, "Secret candles");
  await bob.insists(bob.row("Secret candles"), ".theirs", shows(bob.page, "Ann is already getting Secret candles"));
  for (const { page } of [ann, bob]) await page.locator(".receipt").getByText("Secret cake").waitFor();
  const cy = await shopper(t, { shopper: "Cy", region: "north", list: "basketline/party" });
  await cy.sees("Secret candles | 1 | Ann has it");
  await cy.page.getByRole("link", { name: /^Weekly shop/ }).click();
  await cy.page.getByRole("link", { name: /^Secret party/ }).waitFor();

  await ann.signal(false);
  await ann.press("Secret candles", "One more");
  await erase("party");
  await bob.sees();
  await ann.signal(true);
  for (const { sees } of [ann, bob]) await sees("Unnamed item | 1");
  for (const { page } of [ann, bob, cy])
    await eventually(async () => (await textOf(page)).match(/Secret.*|Looking.*|no longer kept/), null);

  await cy.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await eventually(async () => {
    await cy.signal(true);
    await cy.page.reload();
    await cy.page.getByRole("link", { name: "Untitled 1" }).waitFor();
    await sleep(500);
    await cy.signal(false);
    await cy.page.reload();
    await cy.page.getByRole("link", { name: /^(Untitled|Secret party) \d/ }).waitFor();
    return (await textOf(cy.page)).match(/Secret.*/);
  }, null);
});

test("a + that a removal has not seen keeps the item's latest name", async (t) => {
  const [ann, bob] = await coupleWith(t, ["Lemons"]);
  await ann.signal(false);
  await ann.press("Lemons", "One more");
  await bob.type(bob.row("Lemons").getByLabel("Name"), "Limes");
  await bob.press("Limes", "Remove");
  await bob.sees();
  await ann.signal(true);
  for (const { sees } of [ann, bob]) await sees("Limes | 1");
});

test("a shopper with a slow clock and no signal is not told that he has what another has won since", async (t) => {
  const [ann, bob] = await coupleWith(t, ["Tea"], { seconds: 10 });
  await bob.page.addInitScript(() => {
    const { now } = Date;
    Date.now = () => now() - 600_000;
  });
  await bob.page.reload();
  await claims(bob, "Tea");
  await bob.row("Tea").locator(".claim[aria-busy=false]").waitFor();
  // Going offline leaves a stream open, so the page is loaded anew.
  await bob.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await bob.signal(false);
  await bob.page.reload();
  await claims(ann, "Tea");
  assert.equal(await bob.row("Tea").getByText("You have it").count(), 0);
});

test("a receipt that is no longer kept hides no other", async (t) => {
  const [ann] = await coupleWith(t, ["Tea"]);
  await checksOut(ann);
  const first = Number((await ann.page.locator(".receipt h3").textContent()).replace("Shop", "")) - 1;
  await ann.page.context().route(`**/receipts/${first}*`, async (route) => {
    const json = { error: { code: "id_expired", message: "no longer kept" } };
    await route.fulfill({ response: await route.fetch(), status: 409, json });
  });
  await ann.add("Jam");
  await ann.sees("Jam | 1");
  await checksOut(ann);
  await eventually(() => ann.page.locator(".receipt li, aside .blank:not(:last-child)").allTextContents(), ["Jam  × 1"]);
});

test("two tabs without a signal show each other's edits, and each counts once", async (t) => {
  const [ann, bob] = await coupleWith(t, ["Tea"]);
  const tab = await ann.page.context().newPage();
  await tab.goto(ann.page.url());
  await tab.getByRole("listitem", { name: "Tea" }).waitFor();
  await ann.signal(false);
  await ann.add("Jam");
  await tab.getByRole("listitem", { name: "Tea" }).getByLabel("One more").click();
  await ann.sees("Jam | Not sent yet | 1", "Tea | Not sent yet | 2");
  await tab.getByRole("listitem", { name: "Jam" }).getByLabel("Remove").click();
  await ann.sees("Tea | Not sent yet | 2");
  await ann.signal(true);
  for (const { sees } of [ann, bob]) await sees("Tea | 2");
});

test("an item whose holder is unknown is shown as taken, and anybody may release it", async (t) => {
  const [ann, lost] = await coupleWith(t, ["Tea"], { shopper: LOST_HOLDER });
  await losesHolder(ann.page);
  await claims(lost, "Tea");
  await ann.sees("Tea | 1 | Somebody has it");
  await ann.page.getByText("1 item, 1 claimed").waitFor();
  await ann.row("Tea").getByRole("button", { name: "Release" }).waitFor();
});

/** Ann's next such operation takes effect, but her node dies before she hears of it. Gives the function that restarts it. */
async function diesDuring(t, ann, verb, button) {
  let isDead = false;
  const restart = () => {
    if (isDead) order("start", "west-1");
    isDead = false;
  };
  t.after(restart);
  let request;
  // No try of hers gets through, so the node cannot answer before it is killed.
  await ann.page.context().route(`**/${verb}`, (route) => {
    request ??= route.request();
    return route.abort();
  });
  await ann.insists(ann.page.getByRole("main"), button, () => request !== undefined);
  order("kill", "west-1");
  isDead = true;
  await postInTheSouth(new URL(request.url()).pathname, request.postData());
  await ann.isTold("There was no answer");
  await ann.page.context().unrouteAll();
  return restart;
}

test("a shopper whose release got no answer is not told that she has what another has won since", async (t) => {
  const [ann, bob] = await coupleWith(t, ["Milk"]);
  await claims(ann, "Milk");
  const tab = await ann.page.context().newPage();
  await tab.goto(ann.page.url());
  await tab.getByText("You have it").waitFor();

  const restart = await diesDuring(t, ann, "release", ".mine");
  await claims(bob, "Milk");
  for (const page of [ann.page, tab]) assert.equal(await page.locator(".holder b").textContent(), "Letting go");
  await tab.reload();
  assert.equal(await tab.locator(".holder b").textContent(), "Letting go");

  restart();
  await ann.sees("Milk | 1 | Bob has it");
  assert.equal(await ann.page.getByText("safe to try again").count(), 0);
  await bob.insists(bob.row("Milk"), ".mine", () => bob.row("Milk").locator(".mine").isHidden());
  await claims(ann, "Milk");
});

test("a checkout buys nothing if the list has changed since the shopper looked", async (t) => {
  const [ann, bob] = await coupleWith(t, ["Milk"]);
  // At her own node, so that the checkout is sure to see it.
  await ann.page.context().route("**/checkout", async (route) => {
    const add = () =>
      fetch(
        route
          .request()
          .url()
          .replace(/checkout$/, "add"),
        { method: "POST", body: '{"item": "champagne"}' },
      );
    await eventually(async () => (await add()).ok, true);
    await route.continue().catch(() => {});
  });
  await ann.insists(ann.page.getByRole("main"), "footer button", shows(ann.page, "nothing was bought"));
  await ann.page.context().unrouteAll({ behavior: "wait" });
  await bob.page.getByText("2 items, 0 claimed").waitFor();
  await checksOut(ann);
  await bob.page.getByText("2 items, checked out by Ann").waitFor();
});

for (const [label, row] of [
  ["Name", "Caviar | 1"],
  ["Note", "Lemons | Caviar | 1"],
]) {
  test(`a checkout buys nothing if a ${label.toLowerCase()} has changed since the shopper looked`, async (t) => {
    const [ann, bob] = await coupleWith(t, ["Lemons"]);
    // Her checkout reaches her node only once that has his edit.
    let request;
    await ann.page.context().route("**/checkout", (route) => {
      request ??= route.request();
      return route.abort();
    });
    await ann.insists(ann.page.getByRole("main"), "footer button", () => request !== undefined);
    await bob.type(bob.row("Lemons").getByLabel(label), "Caviar");
    await ann.sees(row);
    const send = async () => (await fetch(request.url(), { method: "POST", body: request.postData() })).json();
    await eventually(async () => (await send()).outcome?.verdict, "changed");
    await ann.page.context().unrouteAll({ behavior: "wait" });
    await ann.page.getByRole("link", { name: "Untitled 1" }).waitFor();
    await checksOut(ann);
    await bob.page.getByText("1 item, checked out by Ann").waitFor();
  });
}

test("a release that overtakes a keep does not mark a later claim as let go", async (t) => {
  const [ann] = await coupleWith(t, ["Tea"]);
  await claims(ann, "Tea");
  const later = await shopper(t, { shopper: "Ann", region: "west", list: "basketline/party", seconds: 7200 });
  let isKeeping = false;
  await later.page.context().route("**/keep", () => {
    isKeeping = true;
  });
  await later.insists(later.row("Tea"), ".more", () => isKeeping);
  await later.insists(later.row("Tea"), ".mine", () => later.row("Tea").locator(".mine").isHidden());
  await claims(later, "Tea");
  await later.page.reload();
  await later.sees("Tea | 1 | You have it");
});

test("a claim whose release was sent behind a cut is shown to stand after the heal", async (t) => {
  const [, bob] = await coupleWith(t, ["Tea"]);
  await claims(bob, "Tea");
  order("cut", "east");
  t.after(() => order("heal"));
  const takesClaims = async () => (await fetch(`http://${nodeIn("east").http}/readyz/ordered`)).ok;
  await eventually(takesClaims, false);
  await bob.insists(bob.row("Tea"), ".mine", shows(bob.page, "The east region is cut off"));
  await bob.sees("Tea | 1 | Letting go");
  order("heal");
  await bob.sees("Tea | 1 | You have it");
});

test("a click that was meant for Check out does not hit a row that has just arrived", async (t) => {
  const [ann, bob] = await coupleWith(t, ["Tea"]);
  const button = ann.page.getByRole("button", { name: "Check out" });
  await button.hover();
  const [aim, remove] = [await button.boundingBox(), await ann.row("Tea").getByLabel("Remove").boundingBox()];
  const spot = { x: remove.x + remove.width / 4, y: aim.y + aim.height / 2 };
  await ann.page.mouse.move(spot.x, spot.y);
  await ann.page.evaluate(() => {
    const note = () => (window.arrived ??= document.querySelector(".row[aria-label=Jam]") && Date.now());
    new MutationObserver(note).observe(document.body, { subtree: true, childList: true });
  });
  await bob.add("Jam");
  await ann.sees("Tea | 1", "Jam | 1");
  const hit = await ann.page.evaluate(({ x, y }) => document.elementFromPoint(x, y).closest("button")?.ariaLabel, spot);
  assert.equal(hit, "Remove");

  // The click carries its own time, so a busy machine cannot make it late.
  const devtools = await ann.page.context().newCDPSession(ann.page);
  const click = { ...spot, button: "left", clickCount: 1, timestamp: (await ann.page.evaluate("arrived")) / 1000 + 0.1 };
  for (const type of ["mousePressed", "mouseReleased"]) await devtools.send("Input.dispatchMouseEvent", { type, ...click });
  // The outbox sends in order.
  await ann.press("Tea", "One more");
  await bob.sees("Tea | 2", "Jam | 1");
});

test("a shopper gets more time for a claim, and another sees its new end", async (t) => {
  const [ann, bob] = await coupleWith(t, ["Tea"]);
  await claims(ann, "Tea");
  assert.equal(await ann.page.getByText("More time").count(), 0);
  // This page makes claims of two hours, so less than half of that is left.
  const later = await shopper(t, { shopper: "Ann", region: "west", list: "basketline/party", seconds: 7200 });
  await later.insists(later.row("Tea"), ".more", shows(bob.row("Tea"), /1[12]\d min left/));
  await later.sees("Tea | 1 | You have it");
  await later.page.getByText("More time").waitFor({ state: "hidden" });
});

test("a shopper whose release was refused still has the item", async (t) => {
  const [ann] = await coupleWith(t, ["Milk"]);
  await claims(ann, "Milk");
  await ann.page.context().route("**/release", (route) => route.continue({ postData: "{}" }));
  await ann.insists(ann.row("Milk"), ".mine", shows(ann.page, "That didn’t go through"));
  await ann.sees("Milk | 1 | You have it");
});

test("a checkout that got no answer is not called safe to repeat once the next shop has begun", async (t) => {
  const [ann, bob] = await coupleWith(t, ["Tea"]);
  const restart = await diesDuring(t, ann, "checkout", "footer button");
  await bob.sees();
  await bob.add("Jam");
  restart();
  await ann.sees("Jam | 1");
  assert.equal(await ann.page.getByText("safe to try again").count(), 0);
});

for (const label of ["Name", "Note", "Title"]) {
  test(`a ${label.toLowerCase()} that is being typed in does not bring erased text back`, async (t) => {
    const [ann, bob] = await coupleWith(t, ["Secret cake"]);
    await bob.type(bob.page.getByLabel("Title"), "Secret party");
    await bob.type(bob.page.getByLabel("Note"), "Secret recipe");
    await bob.page.getByText("Online", { exact: true }).waitFor();
    await eventually(async () => (await textOf(ann.page)).includes("Secret recipe"), true);
    await ann.page.getByRole("link", { name: /^Secret party/ }).waitFor();
    const sent = [];
    ann.page.on("request", (request) => sent.push(request.postData()));

    await ann.page.getByRole("main").getByLabel(label).press("End");
    await ann.page.keyboard.type(" too");
    await erase("party");
    await ann.sees();
    assert.equal((await textOf(ann.page)).match(/Secret.*/), null);
    // This leaves the field, and the outbox sends in order.
    await ann.add("Jam");
    await bob.sees("Jam | 1");
    assert.match(sent.join(), /Jam/);
    assert.doesNotMatch(sent.join(), /Secret/);
  });
}

test("a title that is being typed in outlasts another's edit, and a checkout", async (t) => {
  const [ann, bob] = await coupleWith(t, ["Tea"]);
  await ann.page.getByLabel("Title").fill("Picnic");
  await bob.press("Tea", "One more");
  await ann.sees("Tea | 2");
  await checksOut(bob);
  await ann.sees();
  await ann.page.keyboard.press("Enter");
  await eventually(() => bob.page.getByLabel("Title").inputValue(), "Picnic");
});

test("a page without a node stops counting a claim, and telling of it, when its time is up", async (t) => {
  const [ann, bob] = await coupleWith(t, ["Tea"]);
  await claims(bob, "Tea");
  await ann.sees("Tea | 1 | Bob has it");
  await ann.insists(ann.row("Tea"), ".theirs", shows(ann.page, "Bob is already getting Tea"));
  await ann.signal(false);
  await ann.page.getByText("1 item, 1 claimed").waitFor();
  await ann.page.evaluate(() => {
    for (const clock of [Date, performance]) {
      const now = clock.now.bind(clock);
      clock.now = () => now() + 900_000;
    }
  });
  await ann.sees("Tea | 1 | Bob had it");
  await ann.page.getByText("1 item, 0 claimed").waitFor();
  await ann.page.getByText("Bob is already getting Tea").waitFor({ state: "hidden" });
});

test("a list that was never opened is there without a signal, as it was last seen", async (t) => {
  const [, bob] = await coupleWith(t, ["Tea"]);
  const cy = await shopper(t, { shopper: "Cy", region: "north" });
  await cy.page.getByRole("link", { name: "Untitled 1" }).waitFor();
  await bob.add("Jam");
  await cy.page.getByRole("link", { name: "Untitled 2" }).waitFor();
  await cy.page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await cy.signal(false);
  await cy.page.getByRole("link", { name: "Untitled 2" }).click();
  await cy.sees("Tea | 1", "Jam | 1");
});

test("a new item comes after the sample's", async (t) => {
  const ann = await shopper(t, { shopper: "Ann", region: "west" });
  await ann.row("Sourdough").waitFor();
  await ann.add("Apples");
  await ann.row("Apples").waitFor();
  assert.equal(await ann.page.locator(".row").last().getAttribute("aria-label"), "Apples");
});

test("a small phone shows in full who has an item", async (t) => {
  const [ann] = await coupleWith(t, ["Tea"]);
  await claims(ann, "Tea");
  for (let width = 320; width <= 440; width += 4) {
    await ann.page.setViewportSize({ width, height: 640 });
    const isClipped = await ann.page.locator(".holder b").evaluate((it) => it.scrollWidth > it.clientWidth);
    assert.equal(isClipped, false, `at ${width} px`);
  }
});
