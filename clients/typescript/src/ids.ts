// The ids that make a retry safe.

/** A fresh UUIDv7. Store one before a call if you must be able to settle that call after a crash. */
export function newId(): string {
  const hex = (number: number, digits: number) => number.toString(16).padStart(digits, "0");
  const random = Array.from(crypto.getRandomValues(new Uint8Array(10)), (byte) => hex(byte, 2)).join("");
  const time = hex(Date.now(), 12);
  const variant = hex(8 | (parseInt(random.slice(3, 4), 16) & 3), 1);
  const groups = [time.slice(0, 8), time.slice(8), `7${random.slice(0, 3)}`, variant + random.slice(4, 7)];
  return [...groups, random.slice(7, 19)].join("-");
}
