// The console as a newcomer meets it: in a real browser, on five real nodes.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { doubleClicks, LOST_HOLDER, losesHolder, PATIENCE_MS, REBOUND_NAME, startBrowser, startDemo, startSecuredNode } from "./stage.js";

const WELL = "Every node takes edits and claims";
let demo, browser;

before(async () => {
  demo = await startDemo();
  browser = await startBrowser();
});
after(() => Promise.all([browser?.close(), demo?.stop()]));

/** Fails the test if the page throws, breaks its own policy, or asks anything of another machine. */
async function open(context, url) {
  const page = await browser.newPage();
  const faults = [];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => faults.push(error));
  page.on("console", (message) => message.text().includes("Content Security") && faults.push(message.text()));
  page.on("request", (request) => /^http:\/\/(127.0.0.1|localhost):/.test(request.url()) || faults.push(request.url()));
  context.after(async () => {
    await page.close();
    assert.deepEqual(faults, []);
  });
  await page.goto(url);
  await page.getByText(WELL).waitFor();
  return page;
}

async function eventually(read, expected) {
  for (const deadline = Date.now() + PATIENCE_MS; ; await sleep(50)) {
    try {
      return assert.deepEqual(await read(), expected);
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

const items = (card) => () =>
  card.locator(".items li").evaluateAll((rows) =>
    rows.map((row) => [...row.querySelectorAll("span")].map((part) => part.textContent).join(" | ")),
  );
const press = (card, name) => card.getByRole("button", { name, exact: true }).click();

async function add(card, item) {
  await card.getByPlaceholder("Add an item").fill(item);
  await press(card, "Add");
}

test("a link that loses packets is named, with the way round it", async (context) => {
  const page = await open(context, `http://${demo.nodes[0].http}/`);
  const note = page.getByText(/The link between east-1 and west-1 loses .*% of its packets.* goes round by/);
  await page.locator("#loss").selectOption("10");
  await note.waitFor();
  await page.locator("#loss").selectOption("0");
  await eventually(() => page.locator(".link.good").count(), 10);
  assert.equal(await note.count(), 0);
});

test("a page that is loaded later shows the loss that is set", async (context) => {
  context.after(() => demo.order("loss", "0"));
  const page = await open(context, `http://${demo.nodes[0].http}/`);
  // The menu has no line of its own for the second.
  for (const percent of ["1", "0.5"]) {
    demo.order("loss", percent, "west", "east");
    await page.reload();
    await eventually(() => page.locator("#loss option:checked").textContent(), `West–east: ${percent}% loss`);
  }
});

test("a laptop and a phone show all of the field for a new item", async (context) => {
  const page = await open(context, `http://${demo.nodes[0].http}/`);
  for (const width of [1280, 360]) {
    await page.setViewportSize({ width, height: 800 });
    const field = page.locator("#ann").getByPlaceholder("Add an item");
    await field.fill("Add an item");
    assert.ok(await field.evaluate((it) => it.scrollWidth <= it.clientWidth), `at ${width} px`);
  }
});

test("two shoppers drift apart in a cut, only the majority claims, and healing merges them", async (context) => {
  const page = await open(context, `http://${demo.nodes[0].http}/`);
  const [ann, bob] = [page.locator("#ann"), page.locator("#bob")];
  await add(ann, "eggs");
  await eventually(items(bob), ["apples | 6", "bread | 1", "coffee | 1", "eggs | 1", "milk | 2"]);
  await eventually(() => page.locator(".link.good").count(), 10);

  await press(page, "Cut east off");
  await bob.getByText("edits only").waitFor();
  await eventually(() => page.locator(".link.bad").count(), 4);
  await press(ann, "Remove apples");
  await press(bob, "More eggs");
  await bob.getByText("More eggs").waitFor();
  await press(bob, "Claim milk");
  await bob.getByText("Refused: no majority").waitFor();
  await eventually(() => ann.locator(".who .pill").textContent(), "edits and claims");
  await press(ann, "Claim milk");
  await ann.getByText("Won milk").waitFor();
  await eventually(items(ann), ["bread | 1", "coffee | 1", "eggs | 1", "milk | Ann has it | 2"]);
  await eventually(items(bob), ["apples | 6", "bread | 1", "coffee | 1", "eggs | 2", "milk | 2"]);

  await press(page, "Heal");
  for (const shopper of [ann, bob]) {
    await eventually(items(shopper), ["bread | 1", "coffee | 1", "eggs | 2", "milk | Ann has it | 2"]);
  }
  await page.getByText(WELL).waitFor();
  await press(bob, "Claim milk");
  await bob.getByText("Lost milk to Ann").waitFor();
  await press(bob, "Check out");
  await ann.getByText("Nothing on the list").waitFor();
  assert.equal(await page.locator("#tour li.done").count(), 5);
});

test("a shopper claims all for a while, and anyone finds the list and its receipt", async (context) => {
  const page = await open(context, `http://${demo.nodes[0].http}/`);
  const [ann, bob, browser] = ["#ann", "#bob", "#browser"].map((card) => page.locator(card));
  for (const item of ["plums", "rice"]) {
    await add(ann, item);
    await ann.getByRole("button", { name: `Claim ${item}` }).waitFor();
  }
  await ann.getByLabel("My claims end").check();
  await press(ann, "Claim all");
  await ann.getByText(/Won .*plums, rice/).waitFor();
  const lastTwo = (card) => async () => (await items(card)()).slice(-2);
  await eventually(lastTwo(bob), ["plums | Ann has it | 1", "rice | Ann has it | 1"]);
  await eventually(lastTwo(bob), ["plums | 1", "rice | 1"]);

  await browser.getByLabel("List", { exact: true }).fill("smi");
  await press(browser, "Find");
  await press(browser, "smiths");
  const bought = page.waitForResponse((response) => response.url().endsWith("/checkout") && response.request().method() === "POST");
  await press(bob, "Check out");
  const { round } = (await (await bought).json()).outcome;
  await browser.getByLabel("Round of a receipt").fill(String(round));
  await press(browser, "Watch");
  await browser.getByText(`round ${round}, checked out by Bob`).waitFor();
  await eventually(lastTwo(browser), ["plums | 1", "rice | 1"]);

  await press(browser, "Receipts");
  await browser.getByText(`round ${round}, by Bob`).waitFor();
  await browser.getByLabel("List", { exact: true }).fill("secrets");
  const addSecret = (item) => fetch(`http://${demo.nodes[0].http}/v1/lists/secrets/add`, { method: "POST", body: JSON.stringify({ item }) });
  await addSecret("cake");
  await press(browser, "Find");
  await browser.getByText("items: 1").waitFor();
  await addSecret("candles");
  await browser.getByText("items: 2").waitFor();
  page.once("dialog", (dialog) => dialog.accept());
  await press(browser, "Erase");
  await browser.getByText(/^Erased/).waitFor();
  await press(browser, "Find");
  await browser.getByText("No list with anything on it").waitFor();
});

test("a gateway's error is no refusal, and a shopper's list follows on from each answer", async (context) => {
  const page = await open(context, `http://${demo.nodes[0].http}/`);
  const ann = page.locator("#ann");
  await eventually(async () => (await items(ann)()).length > 0, true);
  const [watch, added] = [page.waitForRequest(/\/watch\?token=./), page.waitForResponse(/\/add$/)];
  await add(ann, "tea");
  const { token } = await (await added).json();
  assert.ok(new URL((await watch).url()).searchParams.get("token").split(",").includes(token));

  await page.route(/\/claim$/, async (route) => {
    await route.fetch();
    await route.fulfill({ status: 503, json: { error: { code: "no_majority", message: "said by a gateway" } } });
  });
  await press(ann, "Claim tea");
  await ann.getByText("it may yet take effect").waitFor();
  await ann.getByText("Ann has it").waitFor();
});

test("an edit that the browser sends twice counts once", async (context) => {
  const page = await open(context, `http://${demo.nodes[0].http}/`);
  const ann = page.locator("#ann");
  await eventually(async () => (await items(ann)()).length > 0, true);
  await page.route(/\/add$/, async (route) => {
    await route.fetch();
    await route.fulfill({ response: await route.fetch() });
  });
  await add(ann, "rice");
  await ann.getByText("Added rice").waitFor();
  await press(ann, "Claim rice");
  await eventually(async () => (await items(ann)()).filter((row) => row.startsWith("rice")), ["rice | Ann has it | 1"]);
});

test("a claim that the browser sends twice is still won, though its clock is hours slow", async (context) => {
  const page = await open(context, `http://${demo.nodes[0].http}/`);
  await page.evaluate(() => {
    const now = Date.now;
    Date.now = () => now() - 3 * 3_600_000;
  });
  const ann = page.locator("#ann");
  await eventually(async () => (await items(ann)()).length > 0, true);
  await page.route(/\/claim$/, async (route) => {
    await route.fetch();
    await route.fulfill({ response: await route.fetch() });
  });
  await add(ann, "salt");
  await ann.getByText("Added salt").waitFor();
  await press(ann, "Claim salt");
  await ann.getByText("Won salt").waitFor();
});

const call = async (list, verb, body = {}) => {
  const response = await fetch(`http://${demo.nodes[0].http}/v1/lists/${list}/${verb}`, { method: "POST", body: JSON.stringify(body) });
  assert.ok(response.ok, await response.clone().text());
  return response.json();
};

/** On a busy machine, a region may not be heard in time. */
const erase = () => eventually(() => call("smiths", "erase", { sync: "all" }).then(() => true), true);

/** The console, with just these items on the shoppers' list. */
async function openWith(context, names) {
  const page = await open(context, `http://${demo.nodes[0].http}/`);
  await erase();
  for (const item of names) await call("smiths", "add", { item });
  const cards = ["#ann", "#bob", "#browser"].map((card) => page.locator(card));
  for (const card of cards.slice(0, 2)) await eventually(items(card), names.length > 0 ? names.map((name) => `${name} | 1`) : [""]);
  return [page, ...cards];
}

for (const [how, doubleClick] of Object.entries(doubleClicks)) {
  test(`a double click ${how} acts once`, async (context) => {
    const [page, ann, bob] = await openWith(context, ["figs", "jam", "tea"]);
    const button = (name) => ann.getByRole("button", { name, exact: true });
    const sent = [];
    page.on("request", (request) => request.method() === "POST" && sent.push(request.url().split("/").at(-1)));
    await doubleClick(button("Remove figs"), () => button("Remove figs").waitFor({ state: "hidden" }));
    await doubleClick(button("More tea"), () => eventually(items(ann), ["jam | 1", "tea | 2"]));
    await doubleClick(button("Claim jam"), () => button("Release jam").waitFor());
    await doubleClick(button("Check out"), async () => {
      await ann.getByText("Bought jam, tea").waitFor();
      await call("smiths", "add", { item: "oil" });
      await eventually(items(ann), ["oil | 1"]);
    });
    await add(ann, "oil");
    await eventually(items(bob), ["oil | 2"]);
    assert.deepEqual(sent, ["remove", "change", "change", "claim", "checkout", "add"]);
  });
}

test("a checkout buys nothing if an item has come that the shopper has not seen", async (context) => {
  const [page, ann] = await openWith(context, ["tea"]);
  // At her own node, so that the checkout is sure to see it.
  await page.route(/\/checkout$/, async (route) => {
    const added = await fetch(route.request().url().replace(/checkout$/, "add"), { method: "POST", body: '{"item": "caviar"}' });
    assert.ok(added.ok);
    await route.continue();
  });
  await press(ann, "Check out");
  assert.equal(await ann.getByText(/^Bought/).textContent(), "Bought nothing: the list has just changed");
  await eventually(items(ann), ["caviar | 1", "tea | 1"]);
});

test("a press counts though an earlier answer comes before its release", async (context) => {
  const [page, ann] = await openWith(context, ["tea"]);
  let letAnswerThrough;
  const isPressed = new Promise((resolve) => (letAnswerThrough = resolve));
  await page.route(/\/change$/, async (route) => {
    const response = await route.fetch();
    await isPressed;
    await route.fulfill({ response });
  });
  await press(ann, "More tea");
  await eventually(items(ann), ["tea | 2"]);
  await ann.getByRole("button", { name: "More tea" }).hover();
  await page.mouse.down();
  const watchedAnew = page.waitForResponse(/\/watch\?token=./);
  letAnswerThrough();
  await watchedAnew;
  // Nothing shows that the same list has come again. Too short a wait can only hide the bug.
  await sleep(500);
  await page.mouse.up();
  await eventually(items(ann), ["tea | 3"]);
});

test("a row of the feed opens its receipt, which begins with what was bought", async (context) => {
  const browser = (await open(context, `http://${demo.nodes[0].http}/`)).locator("#browser");
  const edits = [
    { op: "put", field: "title", text: "Picnic" },
    { op: "put", item: "apples", field: "note", text: "removed" },
    { op: "add", item: "tea" },
  ];
  const { token } = await call("picnic", "batch", { edits });
  await eventually(() => call("picnic", "checkout", { shopper: "Cy", round: 0, token }).then(() => true), true);
  await press(browser, "Receipts");
  await press(browser, "picnic");
  await eventually(items(browser), ["tea | 1", "apples | –", "note | removed", "title | Picnic"]);
});

test("erased text leaves the shoppers' logs, an open receipt and the feed", async (context) => {
  const [page, ann, , card] = await openWith(context, []);
  const { list } = await (await fetch(`http://${demo.nodes[0].http}/v1/lists/smiths?ordered=true`)).json();
  await add(ann, "secret candles");
  await ann.getByText("Added secret candles").waitFor();
  await card.getByLabel("List", { exact: true }).fill("smiths");
  await card.getByLabel("Round of a receipt").fill(String(list.round));
  await press(ann, "Check out");
  await ann.getByText("Bought secret candles").waitFor();
  await press(card, "Watch");
  await card.getByText("secret candles").waitFor();
  const feed = await open(context, `http://${demo.nodes[0].http}/`);
  await press(feed, "Receipts");
  await feed.getByText(`round ${list.round}, by Ann`).waitFor();

  await erase();
  await eventually(() => page.getByText(/secret c/).count(), 0);
  await feed.getByText(`round ${list.round}, by Ann`).waitFor({ state: "hidden" });
});

test("a refusal that may be of the browser's second copy says so", async (context) => {
  const [page, ann, , card] = await openWith(context, ["tea"]);
  await page.route(/\/(claim|erase)$/, async (route) => {
    const json = { error: { code: "no_majority", message: "too few regions are in reach" } };
    await route.fulfill({ response: await route.fetch(), status: 503, json });
  });
  await press(ann, "Claim tea");
  await ann.getByText("Ann has it").waitFor();
  await ann.getByText("the first may yet take effect").waitFor();
  await card.getByLabel("List", { exact: true }).fill("smiths");
  page.once("dialog", (dialog) => dialog.accept());
  await press(card, "Erase");
  await card.getByText("it may yet take effect").waitFor();
});

test("one node's wrong clock dates no id, though it answered last", async (context) => {
  const [page] = await openWith(context, []);
  await page.route("**/livez", (route) => route.fulfill({ headers: { "trellis-time": String(Date.now() - 3 * 3_600_000) } }));
  const id = await page.evaluate(async () => {
    const { get, newId } = await import("/console/api.js");
    await get("/livez");
    return newId();
  });
  assert.ok(Math.abs(parseInt(id.slice(0, 8) + id.slice(9, 13), 16) - Date.now()) < PATIENCE_MS);
});

test("a claim whose time is up behind a cut is not shown as held", async (context) => {
  const [page, ann, bob] = await openWith(context, ["tea"]);
  await bob.getByLabel("My claims end").check();
  await press(bob, "Claim tea");
  await bob.getByText("Bob has it").waitFor();
  // Bob's card hears no more, as if his node had died.
  await page.route(`http://${demo.nodes.find(({ region }) => region === "east").http}/v1/lists/smiths/watch*`, (route) => route.abort());
  await press(bob, "More tea");
  await eventually(items(ann), ["tea | 2"]);
  await bob.getByText("Bob’s time is up").waitFor();
});

test("an item whose holder is unknown is shown as taken, and anybody may release it", async (context) => {
  const [page, ann] = await openWith(context, ["tea"]);
  const claim = { item: "tea", shopper: LOST_HOLDER };
  await eventually(async () => (await call("smiths", "claim", claim)).outcome.holder, LOST_HOLDER);
  await losesHolder(page);
  await eventually(items(ann), ["tea | Somebody unknown has it | 1"]);
  await ann.getByRole("button", { name: "Release tea" }).waitFor();
});

test("a list that was found is watched again after an error, and one that no URL can name is not asked for", async (context) => {
  const [page, , , card] = await openWith(context, ["tea"]);
  await page.evaluate(() => {
    const { fetch } = window;
    window.fetch = async (url, request) => {
      if (!url.endsWith("/v1/watch")) return fetch(url, request);
      window.fetch = fetch;
      // The stream stays open, as it does for the other lists.
      const start = (stream) => {
        stream.enqueue(new TextEncoder().encode('data: ["smiths", {"error": {"code": "behind"}}]\n\n'));
        request.signal.addEventListener("abort", () => stream.error(request.signal.reason));
      };
      return new Response(new ReadableStream({ start }));
    };
  });
  await card.getByLabel("List", { exact: true }).fill("smiths");
  await press(card, "Find");
  await card.getByText("items: 1").waitFor();
  await card.getByLabel("List", { exact: true }).fill(".");
  await press(card, "Watch");
  await card.getByText("A browser cannot name this list").waitFor();
});

test("any node serves it, a list is shown live and as text, and the plots follow the traffic", async (context) => {
  const page = await open(context, `http://${demo.nodes[3].http.replace("127.0.0.1", "localhost")}/console`);
  const [card, name, markup] = [page.locator("#browser"), "a list/with?marks", "<img src=x onerror=alert(1)>"];
  await card.getByLabel("List").fill(name);
  await card.getByLabel("Node").selectOption("east-1");
  await card.getByText("Nothing on the list").waitFor();

  const url = `http://${demo.nodes[0].http}/v1/lists/${encodeURIComponent(name)}/set`;
  const editsAndTheirWaitsShow = async () => {
    await fetch(url, { method: "POST", body: JSON.stringify({ item: markup, quantity: 3 }) });
    const [rate, wait] = await page.locator(".legend .edit b").allTextContents();
    return parseFloat(rate) > 0 && parseFloat(wait) > 0;
  };
  await eventually(editsAndTheirWaitsShow, true);
  await eventually(items(card), [`${markup} | 3`]);

  const edits = [{}, { item: markup }, { item: "__proto__" }].map((of) => ({ op: "put", ...of, field: markup, text: markup }));
  await fetch(url.replace(/set$/, "batch"), { method: "POST", body: JSON.stringify({ edits }) });
  const field = `${markup} | ${markup}`;
  await eventually(items(card), [field, `${markup} | 3`, field, "__proto__ | –", field]);
  assert.equal(await card.locator("img").count(), 0);
});

test("it outlives the node that served it", async (context) => {
  const page = await open(context, `http://${demo.nodes[2].http}/console`);
  demo.order("kill", "north-1");
  await page.getByText("No answer from north-1").first().waitFor();
  await eventually(() => page.locator("#nodes .pill.good").count(), 4);
  demo.order("start", "north-1");
  await page.getByText(WELL).waitFor();
});

test("pages of other origins may read no node", async () => {
  const allowed = async (origin) => {
    const response = await fetch(`http://${demo.nodes[0].http}/v1/lists/smiths`, { headers: { origin } });
    return response.headers.get("access-control-allow-origin");
  };
  assert.equal(await allowed(`http://${demo.nodes[1].http}`), `http://${demo.nodes[1].http}`);
  assert.equal(await allowed("http://example.com"), null);
  assert.equal(await allowed("http://127.0.0.1:1"), null);
});

test("a page of another site changes nothing, and reads nothing under its own name", async (context) => {
  const site = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
  context.after(() => site.close().closeAllConnections());
  await once(site, "listening");
  const page = await browser.newPage();
  await page.goto(`http://${REBOUND_NAME}:${site.address().port}`);
  const list = `http://${demo.nodes[0].http}/v1/lists/targeted`;
  await page.evaluate((url) => fetch(url, { method: "POST", mode: "no-cors", body: '{"item": "x"}' }), `${list}/add`);
  assert.deepEqual((await (await fetch(list)).json()).list.items, {});
  assert.equal((await page.goto(list.replace("127.0.0.1", REBOUND_NAME))).status(), 403);
});

test("a secured node asks for an admin's credential, and shows no demo", async (context) => {
  const node = startSecuredNode();
  context.after(node.stop);
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  page.setDefaultTimeout(PATIENCE_MS);
  await eventually(async () => (await page.request.get(`${node.url}/livez`)).ok(), true);
  await page.goto(node.url);
  await page.getByLabel("Credential").fill("“pasted with its quotes”");
  await press(page, "Continue");
  await eventually(() => page.getByLabel("Credential").inputValue(), "");
  for (const [rights, answer] of [["read --all-lists", "needs admin rights"], ["admin", WELL]]) {
    await page.getByLabel("Credential").fill(node.credential(rights).trim());
    await press(page, "Continue");
    await page.getByText(answer).waitFor();
  }
  await page.getByLabel("List").fill("smiths");
  await press(page, "Watch");
  await page.getByText("Nothing on the list").waitFor();
  assert.equal(await page.getByText("Cut east off", { exact: true }).isVisible(), false);
  for (const card of ["#regions", "#nodes", "#browser"]) await page.locator(`${card} h2`).hover();
});
