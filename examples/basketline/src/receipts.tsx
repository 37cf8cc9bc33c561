// Receipts are found by their rounds. So every shopper has them, also one whose checkout was never answered.

import { useEffect, useState } from "preact/hooks";
import { type Checkout, Refused } from "trellis-client";
import { count } from "./controls";
import { keepTrying } from "./hooks";
import { itemsOf, nameOf } from "./model";
import { session } from "./trellis";

const MAX_SHOWN = 3;

export function Receipts({ round }: { round: number }) {
  const rounds = Array.from({ length: Math.min(round, MAX_SHOWN) }, (_, age) => round - 1 - age);
  return (
    <aside aria-label="Receipts">
      <h2>Receipts</h2>
      {rounds.map((past) => (
        // An erase, too, opens a new round. So each round drops the receipts, and looks them up again.
        <Receipt key={`${past} in ${round}`} round={past} />
      ))}
      <p class="blank">When someone checks out, the receipt shows up here for a day.</p>
    </aside>
  );
}

/** A round has none after a day, after an erase, or if it was an erase that ended it. */
const lookUp = (round: number): Promise<Checkout | "none"> =>
  session.receipt(round).catch((error: unknown) => {
    if (error instanceof Refused && ["id_expired", "outcome_erased"].includes(error.code)) return "none";
    throw error;
  });

function Receipt({ round }: { round: number }) {
  const [found, setFound] = useState<Checkout | "none">();
  useEffect(() => keepTrying(() => lookUp(round), setFound), [round]);
  if (found === "none") return null;
  if (!found?.outcome.receipt) return <p class="blank">Looking for a receipt…</p>;
  const items = itemsOf(found.outcome.receipt);
  return (
    <article class="receipt">
      <h3>Shop {round + 1}</h3>
      <p>
        {count(items.length, "item")}, checked out by <bdi>{found.shopper}</bdi>
      </p>
      <ul>
        {items.map(({ key, name, quantity, holder }) => (
          <li key={key}>
            <bdi>{name}</bdi> <small>{nameOf(holder)}</small> <span>× {quantity}</span>
          </li>
        ))}
      </ul>
    </article>
  );
}
