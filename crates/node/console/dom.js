// Making elements, and writing numbers for people. Text always goes in as text, so no name can become markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.filter((child) => child !== undefined));
  return element;
}

export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export function setPill(pill, { tone, text }) {
  pill.className = `pill ${tone}`;
  if (pill.textContent !== text) pill.textContent = text;
}

const DOUBLE_CLICK_MS = 500;
const SAME_SPOT_PX = 16;

/**
 * The first click of a double click changes what is under the pointer: the next row moves up, Claim becomes Release, or
 * the next round opens. So the second counts only on a button with the same label, and only if that is `data-repeats`.
 */
export function ignoreDoubleClicks(card) {
  let last;
  const onClick = (event) => {
    const button = event.target.closest("button");
    if (!button) return;
    const label = button.ariaLabel ?? button.textContent;
    const isSame = label === last?.label;
    const isSoon = last && event.timeStamp - last.event.timeStamp < DOUBLE_CLICK_MS;
    // A key's click has no place, and a `detail` of 0.
    const isNear = last && event.detail > 0 && Math.hypot(event.x - last.event.x, event.y - last.event.y) < SAME_SPOT_PX;
    const isSecond = event.detail > 1 || (isSoon && (isSame || isNear));
    if (isSecond && !(isSame && button.hasAttribute("data-repeats"))) event.stopPropagation();
    else last = { label, event };
  };
  card.addEventListener("click", onClick, { capture: true });
}

export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

export const count = (number) => compact.format(Math.round(number));

export function milliseconds(ms) {
  if (ms >= 1000) return `${+(ms / 1000).toFixed(1)} s`;
  return `${ms < 10 ? +ms.toFixed(1) : Math.round(ms)} ms`;
}

export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log2(number || 1) / 10));
  return `${+(number / 1024 ** power).toPrecision(3)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}
