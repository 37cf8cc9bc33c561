// Clicks that land on something else than the shopper meant.

const DOUBLE_CLICK_MS = 500;
const SAME_SPOT_PX = 16;

/**
 * The first click of a double click changes what is under the pointer: the next row moves up, "I’ll get it" becomes
 * "Release", or the next round opens. So the second counts only on the same button, and only if that is `data-repeats`.
 */
export function ignoreDoubleClicks(): void {
  let last: { button: Element; event: MouseEvent } | undefined;
  function onClick(event: MouseEvent): void {
    const button = (event.target as Element).closest("button, a");
    if (!button) return;
    const isSame = button === last?.button;
    const isSoon = last && event.timeStamp - last.event.timeStamp < DOUBLE_CLICK_MS;
    // A key's click has no place, and a `detail` of 0.
    const isNear = last && event.detail > 0 && Math.hypot(event.x - last.event.x, event.y - last.event.y) < SAME_SPOT_PX;
    const isSecond = event.detail > 1 || (isSoon && (isSame || isNear));
    if (isSecond && !(isSame && button.hasAttribute("data-repeats"))) {
      event.stopPropagation();
      event.preventDefault();
    } else last = { button, event };
  }
  addEventListener("click", onClick, { capture: true });
}

/** About how long a person takes to notice a change, and to hold back a click. */
const REACTION_MS = 500;
/** A mouse that was further away than this when the buttons moved has been aimed since. */
const AIMING_PX = 100;
const MAX_LAYOUTS = 20;

interface Layout {
  since: number;
  /** In the page's coordinates. */
  boxes: [button: Element, box: DOMRect][];
  pointer?: PointerEvent;
}

/** Another shopper's edit can move the rows at any moment. A click is dropped if another button was just at its spot. */
export function ignoreSlippedClicks(): void {
  const layouts: Layout[] = [];
  let pointer: PointerEvent | undefined;
  function measure(): void {
    const boxes = Array.from(document.querySelectorAll("main button"), (button): Layout["boxes"][number] => {
      const { x, y, width, height } = button.getBoundingClientRect();
      return [button, new DOMRect(x + scrollX, y + scrollY, width, height)];
    });
    const last = layouts.at(-1)?.boxes;
    const isSame = ([button, { x, y }]: Layout["boxes"][number], at: number) =>
      last?.[at]?.[0] === button && last[at][1].x === x && last[at][1].y === y;
    if (last?.length === boxes.length && boxes.every(isSame)) return;
    layouts.push({ since: performance.now(), boxes, pointer });
    if (layouts.length > MAX_LAYOUTS) layouts.shift();
  }
  function onClick(event: PointerEvent): void {
    const [button, { pageX, pageY, timeStamp }] = [(event.target as Element).closest("main button"), event];
    const wasAimedSince = ({ pointer }: Layout) =>
      event.pointerType === "mouse" && (!pointer || Math.hypot(pointer.pageX - pageX, pointer.pageY - pageY) > AIMING_PX);
    const hadAnother = ([other, { left, right, top, bottom }]: Layout["boxes"][number]) =>
      other !== button && left <= pageX && pageX <= right && top <= pageY && pageY <= bottom;
    const hasSlipped = (layout: Layout, at: number) =>
      timeStamp - layout.since < REACTION_MS && !wasAimedSince(layout) && layouts[at - 1]?.boxes.some(hadAnother);
    // A key's click has no place, and a `detail` of 0.
    if (button && event.detail > 0 && layouts.some(hasSlipped)) {
      event.stopImmediatePropagation();
      event.preventDefault();
    }
  }
  function onMove(event: PointerEvent): void {
    pointer = event;
  }
  new MutationObserver(measure).observe(document.body, { subtree: true, childList: true, characterData: true });
  addEventListener("resize", measure);
  addEventListener("pointermove", onMove);
  addEventListener("click", onClick, { capture: true });
}
