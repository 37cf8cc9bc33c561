import { type Action, claim, edit, release } from "./actions";
import { Avatar, SlowButton, Text } from "./controls";
import { useNow } from "./hooks";
import { addItem, type Item, removeItem, rename, setNote, takeOne } from "./model";
import { settings } from "./trellis";

interface Props {
  item: Item;
  claimEnd?: number;
  isPending: boolean;
  isDuplicate: boolean;
  run: (action: Action) => Promise<void>;
}

export function Row({ item, claimEnd, isPending, isDuplicate, run }: Props) {
  const { key, name, note, quantity, holder } = item;
  const isMine = holder === settings.shopper;
  return (
    <li class="row" aria-label={name} data-pending={isPending}>
      <div class="texts">
        <Text class="name" label="Name" placeholder="Name" value={name} save={(text) => run(edit(rename(key, text || name)))} />
        {isPending && <span class="tag pending">Not sent yet</span>}
        {isDuplicate && <span class="tag">Listed twice</span>}
        <Text class="note" label="Note" placeholder="Add a note" value={note} save={(text) => run(edit(setNote(key, text)))} />
      </div>
      <div class="stepper">
        <button type="button" aria-label="One fewer" onClick={() => run(edit(quantity > 1 ? takeOne(key) : removeItem(key)))}>
          −
        </button>
        <span>{quantity}</span>
        <button type="button" aria-label="One more" onClick={() => run(edit(addItem(item)))}>
          +
        </button>
      </div>
      <SlowButton
        class={`claim ${isMine ? "mine" : holder ? "theirs" : ""}`}
        act={() => run(isMine ? release(item) : claim(item))}
      >
        {holder ? (
          <>
            <Avatar name={holder} />
            <span class="holder">
              <b>
                {isMine ? (
                  "You have it"
                ) : (
                  <>
                    <bdi>{holder}</bdi> has it
                  </>
                )}
              </b>
              {claimEnd && <TimeLeft end={claimEnd} />}
            </span>
            {isMine && <u>Release</u>}
          </>
        ) : (
          "I’ll get it"
        )}
      </SlowButton>
      <button type="button" class="close" aria-label="Remove" onClick={() => run(edit(removeItem(key)))}>
        ×
      </button>
    </li>
  );
}

/** Only the list says that a claim has ended. Behind a cut, one stands past its time. */
function TimeLeft({ end }: { end: number }) {
  const seconds = Math.round((end - useNow()) / 1000);
  return (
    <small>{seconds <= 0 ? "Time is up" : seconds < 60 ? `${seconds} s left` : `${Math.round(seconds / 60)} min left`}</small>
  );
}
