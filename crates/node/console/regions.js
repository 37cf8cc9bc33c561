// The regions on a ring, with a line for each link. A region's rim shows its share of the leaderships.

import { html, milliseconds, sum, svg } from "./dom.js";

const [CENTRE_X, CENTRE_Y, RADIUS_X, RADIUS_Y] = [220, 177, 178, 137];
const REGION_RADIUS = 35;

export function drawRegions(picture, regions, nodes) {
  const places = regions.map((name, index) => {
    // The first region is at the bottom left, and the last at the bottom right.
    const angle = Math.PI / 2 + ((index + 0.5) * 2 * Math.PI) / regions.length;
    const [x, y] = [CENTRE_X + RADIUS_X * Math.cos(angle), CENTRE_Y + RADIUS_Y * Math.sin(angle)];
    const own = nodes.filter((node) => node.member.region === name);
    return { name, x, y, nodes: own, leading: sum(own.map((node) => node.leading)) };
  });
  const links = places.flatMap((from, index) => places.slice(index + 1).map((to) => link(from, to)));
  const leaderships = sum(places.map((place) => place.leading));
  picture.replaceChildren(...links, ...places.map((place) => region(place, leaderships)));
}

/** A line for the worst link between each two regions, if it is bad. */
export function drawBadLinks(list, nodes) {
  const links = nodes.flatMap(({ member, status }) => (status?.peers ?? []).map((peer) => ({ member, peer })));
  const bad = links.filter(({ peer }) => peer.bad_link).sort((one, other) => one.peer.loss - other.peer.loss);
  const worst = new Map(bad.map((link) => [[link.member.region, link.peer.region].sort().join(), link]));
  const line = ({ member, peer }) => {
    const way = peer.via.length > 0 ? `Traffic goes round by ${peer.via.join(" and ")}` : "It is still the best way";
    return html("p", {}, `The link between ${[member.name, peer.name].sort().join(" and ")} ${peer.bad_link}. ${way}.`);
  };
  list.replaceChildren(...[...worst.keys()].sort().map((regions) => line(worst.get(regions))));
}

function link(from, to) {
  const views = (here, there) =>
    here.nodes.flatMap((node) => node.status?.peers ?? []).filter((peer) => peer.region === there.name);
  const all = [...views(from, to), ...views(to, from)];
  const up = all.filter((peer) => peer.health !== "down");
  const isWell = all.every((peer) => peer.health === "well" && peer.via.length === 0 && !peer.bad_link);
  const tone = all.length === 0 ? "" : up.length === 0 ? "bad" : isWell ? "good" : "wary";
  const line = svg("line", { x1: from.x, y1: from.y, x2: to.x, y2: to.y });
  if (up.length === 0) return svg("g", { class: `link ${tone}` }, line);
  const [x, y] = [(from.x + to.x) / 2, (from.y + to.y) / 2];
  const roundTrip = milliseconds(Math.min(...up.map((peer) => peer.round_trip_ms)));
  const loss = Math.max(...up.map((peer) => (peer.bad_link ? peer.loss : 0)));
  const label = loss > 0 ? `${roundTrip}, ${(loss * 100).toFixed(1)}% lost` : roundTrip;
  const width = loss > 0 ? 104 : 42;
  return svg(
    "g",
    { class: `link ${tone}` },
    line,
    svg("rect", { x: x - width / 2, y: y - 8, width, height: 16, rx: 8 }),
    svg("text", { x, y, class: "detail" }, label),
  );
}

function region({ name, x, y, nodes, leading }, leaderships) {
  const tones = new Set(nodes.map((node) => node.state.tone));
  const rim = { r: REGION_RADIUS, pathLength: 1, transform: "rotate(-90)" };
  const answers = nodes.some((node) => node.status);
  return svg(
    "g",
    { class: `region ${tones.size === 1 ? [...tones][0] : "wary"}`, transform: `translate(${x} ${y})` },
    svg("circle", { class: "body", r: REGION_RADIUS }),
    svg("circle", { class: "share", ...rim, "stroke-dasharray": `${leading / (leaderships || 1)} 1` }),
    svg("text", { y: -7 }, name),
    svg("text", { y: 9, class: "detail" }, answers ? `leads ${leading}` : "no answer"),
  );
}
