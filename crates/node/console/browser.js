// Any list, live, as any one node has it, or one of its receipts. Also finding and erasing lists, and the feed of receipts.

import { Failure, get, listUrl, newId, post, watch, watchAll } from "./api.js";
import { html } from "./dom.js";
import { drawItems, note } from "./items.js";

const MAX_FOUND = 100;
const MAX_RECEIPTS = 20;
const FEED_WAIT_SECONDS = 2;

/** In quotes, if it has what a field would drop or nobody could see. */
const spelled = (name) => (/\p{Cc}|^\s|\s$/u.test(name) ? JSON.stringify(name) : name);

const receipt = async (member, list, round) => (await get(`${listUrl(member, list)}/receipts/${round}`)).json();

/** `members` gives the present ones. */
export function mountBrowser(card, members, firstList) {
  const [form, rows, summary] = ["form", ".items", "h2 small"].map((part) => card.querySelector(part));
  let watching;
  /** A field drops line breaks, so the name that was chosen is never read back from it. */
  let chosen = "";
  const listName = () => (form.list.value === spelled(chosen) ? chosen : form.list.value);

  const offerNodes = () => {
    const node = form.node.value || members().find((member) => member.isHere)?.name;
    form.node.replaceChildren(...members().map(({ name }) => html("option", name === node ? { selected: "" } : {}, name)));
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
    drawItems(rows, outcome.receipt, ({ quantity }) => [quantity], { isReceipt: true });
  };

  /** Runs `work` on the chosen node, in place of whatever is shown. */
  const atNode = (work) => async () => {
    watching?.abort();
    watching = new AbortController();
    const [{ signal }, member] = [watching, members().find(({ name }) => name === form.node.value)];
    if (!member) return say("That node has left the cluster");
    const fail = (error) => signal.aborted || say(error instanceof Failure ? error.message : `No answer from ${member.name}`);
    say(`Asking ${member.name}`);
    await work(member, signal, fail).catch(fail);
  };

  const open = atNode((member, signal, fail) => {
    const [name, round] = [listName(), form.round.value];
    if (round === "") return watch(member, name, { show, fail, signal });
    // A checkout makes the receipt and an erase takes it. Each opens a new round, so each round looks it up again.
    let askedIn;
    const lookUp = (list) => {
      if (list.round === askedIn?.round) return;
      const asking = (askedIn = { round: list.round });
      say(`Asking ${member.name}`);
      receipt(member, name, round).then(
        (answer) => signal.aborted || asking !== askedIn || showReceipt(answer),
        (error) => asking !== askedIn || fail(error),
      );
    };
    const interrupted = (error) => {
      askedIn = undefined;
      fail(error);
    };
    return watch(member, name, { show: lookUp, fail: interrupted, signal });
  });

  const choose = (name, round = "") => {
    [chosen, form.list.value, form.round.value] = [name, spelled(name), round];
    open();
  };
  const chooser = (name, round) => html("button", { click: () => choose(name, round), title: spelled(name) }, name);

  const find = atNode(async (member, signal) => {
    const [prefix, found] = [listName(), []];
    for (let after = ""; after !== undefined && found.length < MAX_FOUND; ) {
      const page = await (await get(`${member.url}/v1/lists?${new URLSearchParams({ prefix, after })}`)).json();
      if (signal.aborted) return;
      found.push(...page.names);
      after = page.next;
    }
    say(found.length === 0 ? "No list with anything on it has such a name" : found.length < MAX_FOUND ? "Choose one" : "There may be more");
    const sizes = new Map(found.slice(0, MAX_FOUND).sort().map((name) => [name, html("small", {})]));
    rows.prepend(...Array.from(sizes, ([name, size]) => html("li", {}, chooser(name), size)));
    const showSize = (name, list) => (sizes.get(name).textContent = `items: ${Object.keys(list.items).length}`);
    const fail = (name) => (sizes.get(name).textContent = "no answer");
    if (sizes.size > 0) watchAll(member, [...sizes.keys()], { show: showSize, fail, signal });
  });

  const followFeed = atNode(async (member, signal) => {
    const row = ({ list, shopper, outcome }) =>
      html("li", {}, chooser(list, outcome.round), html("small", {}, `round ${outcome.round}, ${shopper === undefined ? "erased" : `by ${shopper}`}`));
    // The feed tells nobody of an erase.
    const forgetIfErased = (fed) =>
      receipt(member, fed.list, fed.outcome.round).catch((error) => error.code === "outcome_erased" && delete fed.shopper);
    say("No receipt so far");
    for (let [cursor, latest, count, drawn] = ["", [], 0, "[]"]; !signal.aborted; ) {
      const page = await post(`${member.url}/v1/receipts`, { cursor, wait_s: FEED_WAIT_SECONDS });
      [cursor, latest, count] = [page.cursor, [...page.receipts.reverse(), ...latest].slice(0, MAX_RECEIPTS), count + page.receipts.length];
      if (page.receipts.length === 0) await Promise.all(latest.filter(({ shopper }) => shopper !== undefined).map(forgetIfErased));
      if (signal.aborted || JSON.stringify(latest) === drawn) continue;
      drawn = JSON.stringify(latest);
      summary.textContent = `receipts so far: ${count}`;
      rows.replaceChildren(...latest.map(row));
    }
  });

  const erase = atNode(async (member, signal) => {
    const told = await post(`${listUrl(member, listName())}/erase`, { id: newId() }).then(
      ({ unheard }) => (unheard.length === 0 ? "Erased" : `Erased, but for what only ${unheard.join(", ")} may have`),
      (error) => (error.isOfEveryCopy ? error.message : `Not confirmed: it may yet take effect (${error instanceof Failure ? error.message : "no answer"})`),
    );
    if (!signal.aborted) say(told);
  });

  form.find.addEventListener("click", find);
  form.feed.addEventListener("click", followFeed);
  form.erase.addEventListener("click", () => form.reportValidity() && confirm(`Erase ${spelled(listName())} and its receipts for good?`) && erase());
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
