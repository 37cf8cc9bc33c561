// Counters: additions merge freely, while resetting and taking are ordered.

import { checkOptions } from "./options.js";
import { Subject, type Edited, type EditOptions, type OrderOptions, type PrepareOptions } from "./subject.js";

/** The operation saw `taken + left`. */
export interface CounterOutcome {
  taken: number;
  left: number;
  position: number;
  stamp: string;
}

export interface CounterDecided {
  id: string;
  outcome: CounterOutcome;
  /** The regions whose latest additions the operation may have missed. */
  unheard: string[];
}

export interface CounterShown {
  /** `position` is how many ordered operations the counter has taken. */
  counter: { value: number; position: number };
  unheard: string[];
  unverified: boolean;
}

/** A session on one counter. */
export class Counter extends Subject {
  /** The amount may be negative. */
  add(amount = 1, options: EditOptions = {}): Promise<Edited> {
    return this.edit({ op: "add", amount }, options);
  }

  /** Seals an addition, as `Session.prepare` does an edit. */
  prepare(amount = 1, options: PrepareOptions = {}): string {
    return this.seal({ op: "add", amount }, options);
  }

  /** Takes this much, or what there is if that is less. With `exact` it then takes nothing. */
  take(amount: number, options: OrderOptions & { exact?: boolean } = {}): Promise<CounterDecided> {
    return this.#order("take", { amount, exact: options.exact || undefined }, options);
  }

  /** Takes away all that it sees. Additions that it does not see count afterwards. */
  reset(options: OrderOptions = {}): Promise<CounterDecided> {
    return this.#order("reset", {}, options);
  }

  // `ordered` gains other sessions' latest edits (wait not measured apart). Off, since it needs a majority; use it
  // when a stale answer will not do. No journal entry covers it.
  async read(options: { ordered?: boolean } = {}): Promise<CounterShown> {
    const answer = await this.show<Partial<CounterShown> & Pick<CounterShown, "counter">>(!!checkOptions(options).ordered);
    return { counter: exact(answer.counter), unheard: answer.unheard ?? [], unverified: answer.unverified ?? false };
  }

  outcome(id: string): Promise<CounterOutcome> {
    return this.lookUp<CounterOutcome>(id).then(exact);
  }

  async #order(verb: string, fields: object, options: OrderOptions): Promise<CounterDecided> {
    const { id, sync } = checkOptions(options);
    const answer = await this.decide<CounterDecided>(verb, { ...fields, sync }, id);
    return { id: answer.id, outcome: exact(answer.outcome), unheard: answer.unheard };
  }
}

/** An amount beyond 2^53 has been rounded, so reading it throws. The call has had its effect, and the rest of its answer holds. */
function exact<T extends object>(told: T): T {
  for (const [name, amount] of Object.entries(told)) {
    const get = () => {
      throw new RangeError(`\`${name}\` is about ${amount}, which a number cannot hold exactly; ask for it with the command or another library`);
    };
    if (typeof amount === "number" && !Number.isSafeInteger(amount)) Object.defineProperty(told, name, { get });
  }
  return told;
}
