// Where an outbox keeps its edits.

export interface Store {
  /**
   * Replaces the text under `key` by what `change` makes of it, atomically, and resolves once that is durable.
   * If `change` throws, it stores nothing and rejects with that.
   */
  update(key: string, change: (old: string | undefined) => string): Promise<void>;
}

/** Gives the new text. If that is the old one, it makes the step fail, so that a mere look costs no write. */
export async function changeIfDifferent(store: Store, key: string, change: (old: string | undefined) => string): Promise<string> {
  let [text, isSame] = ["", false];
  try {
    await store.update(key, (old) => {
      isSame = false;
      text = change(old);
      if ((isSame = text === old)) throw new Error("the outbox is unchanged, so there is nothing to store");
      return text;
    });
  } catch (error) {
    if (!isSame) throw error;
  }
  return text;
}

const OUTBOXES = "outboxes";

/** A browser's store. Any number of lists and tabs may share it. Give each signed-in user a name of their own. */
export class IndexedDbStore implements Store {
  constructor(readonly name = "trellis") {}

  async update(key: string, change: (old: string | undefined) => string): Promise<void> {
    // A browser may close a connection while its page sleeps, so none is kept.
    const opening = indexedDB.open(this.name);
    opening.onupgradeneeded = () => opening.result.createObjectStore(OUTBOXES);
    const database = await resultOf(opening);
    try {
      const transaction = database.transaction(OUTBOXES, "readwrite", { durability: "strict" });
      const old: string | undefined = await resultOf(transaction.objectStore(OUTBOXES).get(key));
      const changed = change(old);
      if (changed !== old) transaction.objectStore(OUTBOXES).put(changed, key);
      await new Promise((resolve, reject) => {
        transaction.oncomplete = resolve;
        transaction.onabort = () => reject(transaction.error);
      });
    } finally {
      database.close();
    }
  }
}

function resultOf<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}
