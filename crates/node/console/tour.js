// Under `trellis demo`: two shoppers far apart, buttons that cut and heal the network, and five steps to tick off.

import { Shopper } from "./shopper.js";

const LIST = "smiths";
const STEPS = ["edit", "cut", "edit in a cut", "ordered in a cut", "heal"];

/** Returns the function that shows each shopper the state of its node. */
export function mountTour(members, control) {
  const steps = document.querySelectorAll("#tour li");
  const tick = (step) => steps[STEPS.indexOf(step)]?.classList.add("done");
  const inCut = { edit: new Set(), ordered: new Set() };
  let isCut = false;

  const shopper = (name, region) => {
    const onDone = (kind) => {
      tick(kind);
      if (isCut && inCut[kind].add(name).size === 2) tick(`${kind} in a cut`);
    };
    // The region may have been renamed, but its nodes keep their names.
    const member = members.find((member) => member.name.startsWith(`${region}-`));
    return new Shopper(document.getElementById(name.toLowerCase()), name, member, LIST, onDone);
  };
  const shoppers = [shopper("Ann", "west"), shopper("Bob", "east")];

  const send = (order, fields) => {
    const headers = { "content-type": "application/json" };
    return fetch(`http://${control}/orders`, { method: "POST", headers, body: JSON.stringify({ order, ...fields }) });
  };
  const loss = document.getElementById("loss");
  loss.addEventListener("change", () => send("loss", { percent: Number(loss.value), regions: ["west", "east"] }));
  showLoss(loss, control);

  const onClick = (order, fields) =>
    document.getElementById(order).addEventListener("click", async () => {
      const { ok } = await send(order, fields);
      if (!ok || isCut === (order === "cut")) return;
      isCut = !isCut;
      tick(order);
    });
  onClick("cut", { regions: ["east"] });
  onClick("heal", {});

  return (nodes) => {
    for (const shopper of shoppers) {
      const node = nodes.find((node) => node.member.name === shopper.member.name);
      if (node) shopper.showState(node.state);
    }
  };
}

/** The link may have been set to lose packets before this page was loaded. */
async function showLoss(menu, control) {
  const percent = await fetch(`http://${control}/loss/west/east`).then((answer) => answer.json()).catch(() => 0);
  const isListed = [...menu.options].some(({ value }) => Number(value) === percent);
  if (!isListed) menu.add(new Option(`West–east: ${percent}% loss`, percent));
  menu.value = percent;
  menu.disabled = false;
}
