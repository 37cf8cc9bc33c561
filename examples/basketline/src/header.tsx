import type { List } from "trellis-client";
import { Avatar } from "./controls";
import { useLatest } from "./hooks";
import { LISTS, titleOf } from "./model";
import { otherLists, regions, settings } from "./trellis";

const CLAIM_TIMES = { 10: "10 seconds", 900: "15 minutes", 3600: "an hour" };

export function Header({ list, status }: { list: List; status: "Online" | "Sending" | "Offline" }) {
  const others = useLatest(otherLists, new Map());
  return (
    <header>
      <span class="brand">
        <img src="basket.svg" alt="" /> Basketline
      </span>
      <span class={`status ${status.toLowerCase()}`}>{status}</span>
      <Shopper />
      <nav aria-label="Lists">
        {LISTS.map((name) => {
          const [isOpen, href] = [name === settings.list, `?${new URLSearchParams({ ...settings, list: name })}`];
          const shown = isOpen ? list : others.get(name);
          return (
            <a key={name} href={href} aria-current={isOpen ? "page" : undefined}>
              <span>{(shown && titleOf(shown)) || "Untitled"}</span> <small>{shown?.items.size}</small>
            </a>
          );
        })}
      </nav>
    </header>
  );
}

/** It stands in for signing in. */
function Shopper() {
  return (
    <>
      <button type="button" class="me" popovertarget="settings">
        <Avatar name={settings.shopper} /> <bdi>{settings.shopper}</bdi> <small>{settings.region}</small>
      </button>
      <form id="settings" popover="auto">
        <input type="hidden" name="list" value={settings.list} />
        <label>
          Shopper <input name="shopper" defaultValue={settings.shopper} maxLength={40} required />
        </label>
        <label>
          Region
          <select name="region">
            {regions.map((region) => (
              <option key={region} selected={region === settings.region}>
                {region}
              </option>
            ))}
          </select>
        </label>
        <label>
          My claims last
          <select name="seconds">
            {Object.entries(CLAIM_TIMES).map(([seconds, words]) => (
              <option key={seconds} value={seconds} selected={seconds === settings.seconds}>
                {words}
              </option>
            ))}
          </select>
        </label>
        <button type="submit" class="primary">
          Switch
        </button>
      </form>
    </>
  );
}
