// The console: it learns the members from the node that served it, reads each of them once a second, and draws.

import { get, setCredential } from "./api.js";
import { mountBrowser } from "./browser.js";
import { setPill } from "./dom.js";
import { markEndedClaims } from "./items.js";
import { drawNodes, verdict } from "./nodes.js";
import { mountPlots } from "./plots.js";
import { Readings } from "./readings.js";
import { drawBadLinks, drawRegions } from "./regions.js";
import { mountTour } from "./tour.js";

const EVERY_MS = 1000;
const MEMBERS_EVERY_MS = 5000;
/** A browser cannot read a thousand nodes a second. Beyond this many in a region, the console shows a sample. */
const MOST_NODES_PER_REGION = 12;

const find = (selector) => document.querySelector(selector);
let cluster;
let nodes = [];

async function learnMembers() {
  cluster = await (await get("/v1/console")).json();
  for (const member of cluster.members) {
    member.isHere = member.name === cluster.node;
    member.url = member.isHere ? "" : `${location.protocol}//${member.http}`;
  }
  const inRegion = (region) => cluster.members.filter((member) => member.region === region);
  const known = (member) => nodes.find((node) => ["name", "region", "url"].every((key) => node.member[key] === member[key]));
  nodes = cluster.regions
    .flatMap((region) => inRegion(region).slice(0, MOST_NODES_PER_REGION))
    .map((member) => known(member) ?? new Readings(member));
  const isSample = nodes.length < cluster.members.length;
  find("#nodes small").textContent = isSample ? `all figures are of these ${nodes.length} only` : "";
  find("#about").textContent = `${cluster.name} · ${cluster.members.length} nodes · served by ${cluster.node}`;
  document.title = `${cluster.name} · Trellis`;
}

async function connect() {
  for (;;) {
    try {
      return await learnMembers();
    } catch (error) {
      if (error.code === "unauthenticated" || error.code === "forbidden") {
        await askForCredential(error.message);
      } else {
        if (!cluster) setPill(find("#health"), { tone: "bad", text: "No answer from this node" });
        await new Promise((resolve) => setTimeout(resolve, EVERY_MS));
      }
    }
  }
}

async function askForCredential(reason) {
  const [dialog, form] = [find("#sign-in"), find("#sign-in form")];
  find("#sign-in p").textContent = reason;
  dialog.showModal();
  await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
  setCredential(form.credential.value);
  form.reset();
}

async function keepUpWithMembers() {
  await connect();
  setTimeout(keepUpWithMembers, MEMBERS_EVERY_MS);
}

await keepUpWithMembers();
document.body.classList.toggle("demo", Boolean(cluster.demo_control));
const drawPlots = mountPlots(find("#plots"));
const drawTour = cluster.demo_control ? mountTour(cluster.members, cluster.demo_control) : undefined;
mountBrowser(find("#browser"), () => cluster.members, cluster.demo_control ? "lake-picnic" : undefined);

/** A node that hangs holds up nothing: its last reading stands until the next has timed out. */
async function refresh() {
  markEndedClaims(document);
  const halfway = new Promise((resolve) => setTimeout(resolve, EVERY_MS / 2));
  await Promise.race([Promise.all(nodes.map((node) => node.take())), halfway]);
  setPill(find("#health"), verdict(nodes));
  drawRegions(find("#regions svg"), cluster.regions, nodes);
  drawBadLinks(find("#bad-links"), nodes);
  drawNodes(find("#nodes tbody"), nodes);
  drawPlots(nodes);
  drawTour?.(nodes);
  find("main").hidden = false;
}

refresh();
setInterval(refresh, EVERY_MS);
