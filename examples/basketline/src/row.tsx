import { type Action, claim, edit, keep, release } from "./actions";
import { hasEnded, millisLeft } from "./claim-ends";
import { Avatar, SlowButton, Text } from "./controls";
import { useNow, useStored } from "./hooks";
import { addOne, type Item, nameOf, removeItem, rename, reword, setNote, takeOne } from "./model";
import { mayBeReleased } from "./releases";
import { settings } from "./trellis";

interface Props {
  item: Item;
  round: number;
  position: number;
  isPending: boolean;
  isDuplicate: boolean;
  run: (action: Action) => Promise<void>;
}

export function Row({ item, round, position, isPending, isDuplicate, run }: Props) {
  const { key, name, note, quantity, holder } = item;
  const isMine = holder === settings.shopper;
  const [isHeld, mayRelease] = [holder !== undefined, isMine || holder === ""];
  const saveName = (text: string) => (text ? run(edit(reword(rename(key, text)))) : undefined);
  return (
    <li class="row" aria-label={name} data-pending={isPending}>
      <div class="texts">
        <Text class="name" label="Name" placeholder="Name" value={name} generation={round} save={saveName} />
        {isPending && <span class="tag pending">Not sent yet</span>}
        {isMine && <MoreTime item={item} position={position} run={run} />}
        {isDuplicate && <span class="tag">Listed twice</span>}
        <Text
          class="note"
          label="Note"
          placeholder="Add a note"
          value={note}
          generation={round}
          save={(text) => run(edit(reword([setNote(key, text)])))}
        />
      </div>
      <div class="stepper">
        <button
          type="button"
          aria-label="One fewer"
          data-repeats
          onClick={() => run(edit(quantity > 1 ? takeOne(key) : removeItem(key)))}
        >
          −
        </button>
        <span>{quantity}</span>
        <button type="button" aria-label="One more" data-repeats onClick={() => run(edit(addOne(key)))}>
          +
        </button>
      </div>
      <SlowButton
        class={`claim ${isMine ? "mine" : isHeld ? "theirs" : ""}`}
        act={() => run(mayRelease ? release(item) : claim(item))}
      >
        {holder !== undefined ? (
          <>
            <Avatar name={nameOf(holder)} />
            <Holder item={item} position={position} />
            {mayRelease && <u>Release</u>}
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

/** Only in a claim's second half, so that it never ends sooner than another page shows. */
function MoreTime({ item, position, run }: Pick<Props, "item" | "position" | "run">) {
  const wasReleased = useStored(() => mayBeReleased(item.key, position));
  const isDue = millisLeft(item.claimEnd ?? Infinity, useNow()) < 500 * Number(settings.seconds);
  return isDue && !wasReleased ? (
    <SlowButton class="more" act={() => run(keep(item))}>
      More time
    </SlowButton>
  ) : null;
}

/**
 * A page that is cut off still has a claim in its list when that has ended, and somebody else has won the item. So it
 * goes by the clock, and stops saying "You have it" a tick early. Nor does it say so once it has sent a release.
 */
function Holder({ item: { key, holder: name, claimEnd }, position }: Pick<Props, "item" | "position">) {
  const end = claimEnd ?? Infinity;
  const wasReleased = useStored(() => mayBeReleased(key, position));
  const now = useNow();
  const seconds = Math.floor(millisLeft(end, now) / 1000);
  const [isMe, isOver] = [name === settings.shopper, hasEnded(end, now)];
  const left = isOver ? "Time is up" : seconds < 60 ? `${seconds} s left` : `${Math.round(seconds / 60)} min left`;
  if (isMe && wasReleased && !isOver)
    return (
      <span class="holder">
        <b>Letting go</b>
        <small>Not confirmed</small>
      </span>
    );
  return (
    <span class="holder">
      <b>
        {isMe ? "You" : <bdi>{nameOf(name)}</bdi>} {isOver ? "had" : isMe ? "have" : "has"} it
      </b>
      {end < Infinity && <small>{left}</small>}
    </span>
  );
}
