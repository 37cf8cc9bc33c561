# A dead node hid the others' refusal, and a misspelled option was ignored

Status: fixed. It was found by a model building an application from the manual.

**How it showed.** With three nodes down, 402 of 433 refusals said `no_replica: cannot connect` where `no_majority` was the reason. In plain JavaScript, `{for_s: 5}` made a claim without an end.

**Cause.** A call ended with the error of its last attempt. TypeScript read only the options that it knew.

**Fix.** A node that is out of reach no longer hides an earlier `no_majority`, `behind` or `disk_full`. An unknown option throws a `TypeError`, as in Python.

**Test.** Three rows of `clients/conformance/cases.md`, and `clients/typescript/test/options.mjs`.

**Cost.** A program that passes the library an object with further fields must leave those out.
