// One shopper of the demo: a session at one node, and a log of what each request came to.

import { Failure, listUrl, newId, post, watch } from "./api.js";
import { html, ignoreDoubleClicks, milliseconds, setPill } from "./dom.js";
import { drawItems, nameOf } from "./items.js";

const LOG_LINES = 3;
const MAX_CLAIMED = 100;
const CLAIM_SECONDS = 10;
const EDITS = ["add", "change", "remove"];
const REFUSALS = {
  no_majority: "Refused: no majority on this side of the cut",
  session_unreachable: "Refused: some of your edits are out of reach",
};
const IN_DOUBT = "No answer: it may yet take effect";
const MAY_BE_A_COPY = "If the browser sent it twice, the first may yet take effect";

export class Shopper {
  #tokens = new Set();
  #round = 0;
  #items = {};
  #free = [];
  #watching;
  #drawn;

  /** `onDone` hears of each request that has ended: `"edit"` or `"ordered"`. */
  constructor(card, name, member, list, onDone) {
    Object.assign(this, { card, name, member, list, onDone });
    card.append(document.querySelector("template#shopper").content.cloneNode(true));
    card.querySelector(".avatar").textContent = name[0];
    card.querySelector("h2").append(name, html("small", {}, `in ${member.region}`));
    ignoreDoubleClicks(card);
    const form = card.querySelector("form");
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      const item = form.elements.namedItem("item").value.trim();
      form.reset();
      this.#send("add", { item }, () => `Added ${item}`);
    });
    form.all.addEventListener("click", () => this.#claimTheRest());
    form.checkout.addEventListener("click", () => this.#checkOut());
    this.#watchAnew();
  }

  /** A list that is already on its way may be older than the answer that has just come, so each answer begins a new watch. */
  #watchAnew() {
    this.#watching?.abort();
    this.#watching = new AbortController();
    const show = (list, token) => {
      this.#tokens = new Set([token]);
      this.#show(list);
    };
    const fail = (error) => error.code === "session_lost" && this.#tokens.clear();
    watch(this.member, this.list, { show, fail, signal: this.#watching.signal, token: [...this.#tokens].join(",") });
  }

  showState(state) {
    setPill(this.card.querySelector(".who .pill"), state);
  }

  #show(list) {
    [this.#round, this.#items] = [list.round, list.items];
    // An erase, too, opens a new round, and the log names items.
    for (const line of this.card.querySelectorAll(".log li")) if (Number(line.dataset.round) < list.round) line.remove();
    this.#free = Object.keys(list.items).filter((item) => !Object.hasOwn(list.claims, item));
    this.card.querySelector("form").all.disabled = this.#free.length === 0;
    this.card.querySelector("form").checkout.disabled = false;
    // A button that is replaced while it is pressed gets no click, and each new watch begins with the list as it was.
    const drawn = JSON.stringify({ ...list, position: undefined });
    if (drawn === this.#drawn) return;
    this.#drawn = drawn;
    drawItems(this.card.querySelector(".items"), list, ({ name: item, quantity, holder }) => {
      const button = (text, label, kind, click) => html("button", { class: kind, "aria-label": label, click }, text);
      const step = (text, words, by) => {
        const stepper = button(text, `${words} ${item}`, "bare", () => this.#send("change", { item, by }, () => `${words} ${item}`));
        stepper.toggleAttribute("data-repeats");
        return stepper;
      };
      const verb = holder === this.name || holder === "" ? "Release" : "Claim";
      return [
        step("−", "Less", -1),
        quantity,
        step("+", "More", 1),
        button(verb, `${verb} ${item}`, "order", () => this.#order(verb.toLowerCase(), item)),
        button("×", `Remove ${item}`, "bare", () => this.#send("remove", { item }, () => `Removed ${item}`)),
      ];
    });
  }

  #order(verb, item) {
    const tell = ({ verdict, holder }) =>
      ({
        won: `Won ${item}`,
        lost: holder === this.name ? `You already have ${item}` : `Lost ${item} to ${nameOf(holder)}`,
        absent: `There is no ${item} to claim`,
        released: `Released ${item}`,
        not_held: `You do not hold ${item}`,
      })[verdict];
    this.#send(verb, { item, shopper: this.name }, tell);
  }

  #claimTheRest() {
    const items = this.#free.slice(0, MAX_CLAIMED);
    const tell = ({ verdict, item, holder }) =>
      ({ won: `Won ${items.join(", ")}`, lost: `Won nothing: ${nameOf(holder)} has ${item}`, absent: `Won nothing: there is no ${item}` })[verdict];
    this.#send("claim", { items, shopper: this.name }, tell);
  }

  #checkOut() {
    const tell = ({ verdict, receipt }) =>
      ({ lost: "That round is already over", changed: "Bought nothing: the list has just changed" })[verdict] ??
      `Bought ${Object.keys(receipt.items).join(", ") || "nothing"}`;
    this.#send("checkout", { shopper: this.name, round: this.#round, expect: this.#items }, tell);
  }

  async #send(verb, fields, tell) {
    const [sent, began, isEdit] = [[...this.#tokens], performance.now(), EDITS.includes(verb)];
    let line;
    try {
      // An edit takes only what this shopper was shown, however often the browser sends it.
      const body = { ...fields, id: newId(), token: sent.join(","), ...(isEdit && { only_seen: true }) };
      if (verb === "claim" && this.card.querySelector(".expiring").checked) body.for_s = CLAIM_SECONDS;
      const answer = await post(`${listUrl(this.member, this.list)}/${verb}`, body);
      sent.forEach((token) => this.#tokens.delete(token));
      this.#tokens.add(answer.token);
      this.#watchAnew();
      line = { tone: isEdit ? "edit" : "claim", text: tell(answer.outcome), round: answer.list?.round };
    } catch (error) {
      if (error.code === "session_lost") this.#tokens.clear();
      const isRefused = error instanceof Failure && error.code !== "unknown";
      line = { tone: "bad", text: isRefused ? (REFUSALS[error.code] ?? error.message) : IN_DOUBT };
      if (isRefused && !error.isOfEveryCopy) line.caveat = html("small", {}, MAY_BE_A_COPY);
    }
    const log = this.card.querySelector(".log");
    const took = html("time", {}, milliseconds(performance.now() - began));
    log.prepend(html("li", { class: line.tone, "data-round": line.round ?? this.#round }, html("span", { title: line.text }, line.text), took, line.caveat));
    log.children[LOG_LINES]?.remove();
    this.onDone(isEdit ? "edit" : "ordered");
  }
}
