// Any list, live, as any one node has it, or one of its receipts. Also finding and erasing lists, and the feed of receipts.

import { get, listUrl, newId, post, watch, watchAll } from "./api.js";
import { html } from "./dom.js";
import { drawItems, note } from "./items.js";

const MAX_FOUND = 100;
const MAX_RECEIPTS = 20;
const FEED_WAIT_SECONDS = 2;

/** `members` gives the present ones. */
export function mountBrowser(card, members, firstList) {
  const [form, rows, summary] = ["form", ".items", "h2 small"].map((part) => card.querySelector(part));
  let watching;

  const offerNodes = () => {
    const chosen = form.node.value || members().find((member) => member.isHere)?.name;
    form.node.replaceChildren(...members().map(({ name }) => html("option", name === chosen ? { selected: "" } : {}, name)));
  };
  const say = (text) => {
    summary.textContent = "";
    rows.replaceChildren(note(text));
  };
  const show = (list) => {
    summary.textContent = `round ${list.round}, position ${list.position}`;
    drawItems(rows, list, ({ quantity }) => [quantity]);
  };
  const showReceipt = ({ shopper, outcome }) => {
    summary.textContent = `round ${outcome.round}, checked out by ${shopper}`;
    drawItems(rows, outcome.receipt, ({ quantity }) => [quantity]);
  };
  const open = () => {
    watching?.abort();
    watching = new AbortController();
    const member = members().find(({ name }) => name === form.node.value);
    if (!member) return say("That node has left the cluster");
    const fail = (error) => say(error.code ? error.message : `No answer from ${member.name}`);
    const { signal } = watching;
    if (form.round.value === "") return watch(member, form.list.value, { show, fail, signal });
    get(`${listUrl(member, form.list.value)}/receipts/${form.round.value}`)
      .then((response) => response.json())
      .then((answer) => signal.aborted || showReceipt(answer))
      .catch((error) => signal.aborted || fail(error));
  };

  const choose = (name) => {
    [form.list.value, form.round.value] = [name, ""];
    open();
  };
  const find = async () => {
    watching?.abort();
    watching = new AbortController();
    const [{ signal }, prefix, found] = [watching, form.list.value, []];
    const member = members().find(({ name }) => name === form.node.value);
    if (!member) return say("That node has left the cluster");
    try {
      for (let after = ""; after !== undefined && found.length < MAX_FOUND; ) {
        const page = await (await get(`${member.url}/v1/lists?${new URLSearchParams({ prefix, after })}`)).json();
        if (signal.aborted) return;
        found.push(...page.names);
        after = page.next;
      }
    } catch (error) {
      return signal.aborted || say(error.code ? error.message : `No answer from ${member.name}`);
    }
    say(found.length === 0 ? "No list with anything on it has such a name" : found.length < MAX_FOUND ? "Choose one" : "There may be more");
    const sizes = new Map(found.slice(0, MAX_FOUND).sort().map((name) => [name, html("small", {})]));
    rows.prepend(...Array.from(sizes, ([name, size]) => html("li", {}, html("button", { click: () => choose(name) }, name), size)));
    const showSize = (name, list) => (sizes.get(name).textContent = `items: ${Object.keys(list.items).length}`);
    if (sizes.size > 0) watchAll(member, [...sizes.keys()], { show: showSize, signal });
  };

  /** Runs `work` on the chosen node, in place of whatever is shown. */
  const atNode = (work) => async () => {
    watching?.abort();
    watching = new AbortController();
    const [{ signal }, member] = [watching, members().find(({ name }) => name === form.node.value)];
    if (!member) return say("That node has left the cluster");
    await work(member, signal).catch((error) => signal.aborted || say(error.code ? error.message : `No answer from ${member.name}`));
  };
  const followFeed = atNode(async (member, signal) => {
    const row = ({ list, shopper, outcome }) =>
      html("li", {}, html("button", { click: () => choose(list) }, list), html("small", {}, `round ${outcome.round}, ${shopper === undefined ? "erased" : `by ${shopper}`}`));
    say("No receipt so far");
    for (let [cursor, latest, count] = ["", [], 0]; !signal.aborted; ) {
      const page = await post(`${member.url}/v1/receipts`, { cursor, wait_s: FEED_WAIT_SECONDS });
      [cursor, latest, count] = [page.cursor, [...page.receipts.reverse(), ...latest].slice(0, MAX_RECEIPTS), count + page.receipts.length];
      if (signal.aborted || page.receipts.length === 0) continue;
      summary.textContent = `receipts so far: ${count}`;
      rows.replaceChildren(...latest.map(row));
    }
  });
  const erase = atNode(async (member, signal) => {
    const { unheard } = await post(`${listUrl(member, form.list.value)}/erase`, { id: newId() });
    if (!signal.aborted) say(unheard.length === 0 ? "Erased" : `Erased, but for what only ${unheard.join(", ")} may have`);
  });

  form.find.addEventListener("click", find);
  form.feed.addEventListener("click", followFeed);
  form.erase.addEventListener("click", () => form.reportValidity() && confirm(`Erase ${form.list.value} and its receipts for good?`) && erase());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    open();
  });
  form.node.addEventListener("focus", offerNodes);
  form.node.addEventListener("change", () => form.requestSubmit());
  offerNodes();
  form.list.value = firstList ?? "";
  if (firstList) open();
  else say("Every name is a list; an untouched one is empty");
}
