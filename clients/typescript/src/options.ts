// Plain JavaScript has no compiler to say that an option is misspelled. Ignoring `for_s` would make a claim without an end.

const OF_CALLS = ["id", "onlySeen", "writer", "sync", "brief", "forSeconds", "expect", "exact", "ordered", "signal"];

export function checkOptions<O extends object>(options: O, known: readonly string[] = OF_CALLS): O {
  for (const [name, value] of Object.entries(options)) {
    if (value !== undefined && !known.includes(name)) throw new TypeError(`there is no option \`${name}\`; the options are ${known.join(", ")}`);
  }
  return options;
}
