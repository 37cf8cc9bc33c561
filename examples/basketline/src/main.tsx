// The page is a function of the outbox's view: the last list that a node showed, with this device's edits on top.

import { render } from "preact";
import { type Action, checkOut, edit } from "./actions";
import { hasEnded } from "./claim-ends";
import { ignoreDoubleClicks, ignoreSlippedClicks } from "./clicks";
import { count, SlowButton, Text } from "./controls";
import { Header } from "./header";
import { useLatest, useNotice, useNow, useOnline, useSettlingOfReleases } from "./hooks";
import { addOne, dropOldSpares, folded, itemsOf, newItem, retitle, titleOf } from "./model";
import { Receipts } from "./receipts";
import { Row } from "./row";
import { client, outbox } from "./trellis";

const views = (signal: AbortSignal) => outbox.watch({ signal });

function App() {
  const { list, pending, failed, problem } = useLatest(views, outbox.view());
  const isOffline = !useOnline() || problem !== undefined;
  const [notice, setNotice] = useNotice(list);
  const [items, title] = [itemsOf(list), titleOf(list)];
  const now = useNow();
  useSettlingOfReleases();
  const claimed = items.filter(({ holder, claimEnd }) => holder !== undefined && !hasEnded(claimEnd, now));
  const byName = Map.groupBy(items, ({ name }) => folded(name));
  const named = (name: string) => byName.get(folded(name)) ?? [];

  async function run(action: Action): Promise<void> {
    setNotice(undefined);
    const told = await action;
    if (told) setNotice(told);
  }

  function add(event: SubmitEvent & { currentTarget: HTMLFormElement }): void {
    event.preventDefault();
    const name = String(new FormData(event.currentTarget).get("name")).trim();
    event.currentTarget.reset();
    if (!name) return;
    const [same] = named(name);
    void run(edit(same ? addOne(same.key) : [...newItem(client.newId(), name), ...dropOldSpares(list)]));
  }

  return (
    <>
      <Header list={list} status={isOffline ? "Offline" : pending.size > 0 ? "Sending" : "Online"} />
      <main>
        <div role="status">
          {isOffline && (
            <p class="banner">
              <b>You’re offline.</b> Your changes are saved here, and sent when you’re back.
            </p>
          )}
        </div>
        <div class="texts">
          <Text
            class="title"
            label="Title"
            placeholder="Untitled"
            value={title}
            generation={list.round}
            save={(text) => run(edit(retitle(text)))}
          />
          {pending.has("") && <span class="tag pending">Not sent yet</span>}
        </div>
        <form class="add" onSubmit={add}>
          <input name="name" aria-label="New item" placeholder="Add an item" maxLength={200} autocomplete="off" />
          <button type="submit" class="primary" data-repeats>
            Add
          </button>
        </form>
        <ul class="items" aria-label="Items">
          {items.map((item) => (
            <Row
              key={item.key}
              item={item}
              round={list.round}
              position={list.position}
              isPending={pending.has(item.key)}
              isDuplicate={named(item.name).length > 1}
              run={run}
            />
          ))}
        </ul>
        {items.length === 0 ? (
          <p class="blank">
            {isOffline
              ? "This device has no items for this list. Others may have added some."
              : "Nothing to buy. What you add shows up for everyone in the household."}
          </p>
        ) : (
          <footer>
            {count(items.length, "item")}, {claimed.length} claimed
            <SlowButton class="primary" act={() => run(checkOut(list))}>
              Check out
            </SlowButton>
          </footer>
        )}
      </main>
      <Receipts round={list.round} />
      <div class="notices" role="alert">
        {failed.map(({ number, message }) => (
          <Notice key={number} words={`One of your changes was turned down: ${message}`} close={() => outbox.dismiss(number)} />
        ))}
        {notice && <Notice words={notice.words} close={() => setNotice(undefined)} />}
      </div>
    </>
  );
}

const Notice = ({ words, close }: { words: string; close: () => void }) => (
  <p>
    {words}
    <button type="button" class="close" aria-label="Dismiss" onClick={close}>
      ×
    </button>
  </p>
);

ignoreSlippedClicks();
ignoreDoubleClicks();
render(<App />, document.body);
await navigator.serviceWorker.register("offline.js", { type: "module" });
