// Receipts are found by their rounds. So every shopper has them, also one whose checkout was never answered.

import { useEffect, useState } from "preact/hooks";
import { type Checkout, Refused } from "trellis-client";
import { count } from "./controls";
import { itemsOf } from "./model";
import { session } from "./trellis";

const MAX_SHOWN = 3;
const RETRY_MS = 2000;

export function Receipts({ round }: { round: number }) {
  const rounds = Array.from({ length: Math.min(round, MAX_SHOWN) }, (_, age) => round - 1 - age);
  return (
    <aside aria-label="Receipts">
      <h2>Receipts</h2>
      {rounds.map((past) => (
        <Receipt key={past} round={past} />
      ))}
      {round === 0 && <p class="blank">When someone checks out, the receipt shows up here.</p>}
    </aside>
  );
}

function Receipt({ round }: { round: number }) {
  const [found, setFound] = useState<Checkout | "expired">();
  useEffect(() => {
    let timer: ReturnType<typeof setTimeout> | undefined;
    let isWanted = true;
    const fetchIt = (): Promise<void> =>
      session.receipt(round).then(setFound, (error: unknown) => {
        if (error instanceof Refused && ["id_expired", "outcome_erased"].includes(error.code)) setFound("expired");
        else if (isWanted) timer = setTimeout(fetchIt, RETRY_MS);
      });
    void fetchIt();
    return () => {
      isWanted = false;
      clearTimeout(timer);
    };
  }, [round]);

  if (found === "expired") return <p class="blank">The receipt of shop {round + 1} is no longer kept.</p>;
  if (!found?.outcome.receipt) return <p class="blank">Waiting for the receipt of shop {round + 1}…</p>;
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
            <bdi>{name}</bdi> <small>{holder}</small> <span>× {quantity}</span>
          </li>
        ))}
      </ul>
    </article>
  );
}
