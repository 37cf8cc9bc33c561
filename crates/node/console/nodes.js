// A row for each node, and one verdict on them all.

import { bytes, count, html, sum } from "./dom.js";

const KINDS = ["edit", "read", "ordered", "ordered_read", "outcome"];

export function drawNodes(body, nodes) {
  body.replaceChildren(...nodes.map(row));
}

function row(node) {
  const { member, status, state } = node;
  const pill = html("span", { class: `pill ${state.tone}`, title: node.failure?.message ?? "" }, state.text);
  const names = [html("td", {}, member.name), html("td", {}, pill)];
  if (!status) return html("tr", {}, ...names, html("td", { colspan: 7 }));
  const numbers = [
    `${node.leading} of ${status.shards}`,
    count(sum(KINDS.map((kind) => node.rate(kind)))),
    node.cores.toFixed(2),
    bytes(node.memory),
    bytes(status.store_bytes + status.log_bytes),
  ];
  const cells = numbers.map((text) => html("td", { class: "number" }, text));
  return html("tr", {}, ...names, ...cells, backlog(node), build(status));
}

function build({ version, formats, cluster_format: { written } }) {
  const ahead = formats.newest > written ? `, ready for ${formats.newest}` : "";
  return html("td", { class: "quiet build" }, `${version}, format ${written}${ahead}`);
}

function backlog({ status, worstBacklog }) {
  if (status.edits_behind > 0) {
    const progress = html("progress", { max: worstBacklog, value: worstBacklog - status.edits_behind });
    return html("td", {}, progress, `${count(status.edits_behind)} edits to go`);
  }
  const unheard = status.peers.filter((peer) => peer.health === "down").length;
  const notes = [
    status.catching_up && `${status.catching_up} shards catching up`,
    status.moving && `${status.moving} shards moving`,
    status.rejoining && `${status.rejoining} shards rejoining`,
    unheard && `cannot hear ${unheard} of ${status.peers.length} peers`,
  ];
  return html("td", { class: "quiet" }, notes.find(Boolean) ?? "none");
}

export function verdict(nodes) {
  const those = (test) => {
    const found = nodes.filter(test);
    return found.length > 2 ? `${found.length} nodes` : found.map((node) => node.member.name).join(" and ");
  };
  const silent = those((node) => !node.status);
  if (silent) return { tone: "bad", text: `No answer from ${silent}` };
  const refusing = those((node) => !node.status.takes_edits);
  if (refusing) return { tone: "bad", text: `No edits at ${refusing}` };
  const limited = those((node) => !node.status.takes_claims);
  if (limited) return { tone: "wary", text: `Edits everywhere, but no claims at ${limited}` };
  return { tone: "good", text: "Every node takes edits and claims" };
}
