// Any list, live, as any one node has it, or one of its receipts.

import { get, listUrl, watch } from "./api.js";
import { html } from "./dom.js";
import { drawItems, note } from "./items.js";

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
