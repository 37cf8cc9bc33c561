import { useCallback } from "preact/hooks";
import type { List } from "trellis-client";
import { Avatar } from "./controls";
import { useLatest } from "./hooks";
import { itemsOf, LISTS, titleOf } from "./model";
import { otherList, regions, settings } from "./trellis";

const CLAIM_TIMES = { 10: "10 seconds", 900: "15 minutes", 3600: "an hour" };

export function Header({ list, status }: { list: List; status: "Online" | "Sending" | "Offline" }) {
  return (
    <header>
      <span class="brand">
        <img src="basket.svg" alt="" /> Basketline
      </span>
      <span class={`status ${status.toLowerCase()}`}>{status}</span>
      <Shopper />
      <nav aria-label="Lists">
        {LISTS.map((name) =>
          name === settings.list ? <Link key={name} name={name} list={list} /> : <OtherLink key={name} name={name} />,
        )}
      </nav>
    </header>
  );
}

const Link = ({ name, list }: { name: string; list?: List }) => (
  <a href={`?${new URLSearchParams({ ...settings, list: name })}`} aria-current={name === settings.list ? "page" : undefined}>
    <span>{(list && titleOf(list)) || "Untitled"}</span> <small>{list && itemsOf(list).length}</small>
  </a>
);

function OtherLink({ name }: { name: string }) {
  const watch = useCallback((signal: AbortSignal) => otherList(name, signal), [name]);
  return <Link name={name} list={useLatest<List | undefined>(watch, undefined)} />;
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
