// Any list, live, as any one node has it, or one of its receipts.

import { get, listUrl, watch } from "./api.js";
import { html } from "./dom.js";
import { drawItems, note } from "./items.js";

const MAX_FOUND = 100;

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
    const row = (name) => html("li", {}, html("button", { click: () => choose(name) }, name));
    rows.prepend(...found.slice(0, MAX_FOUND).sort().map(row));
  };

  form.find.addEventListener("click", find);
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
