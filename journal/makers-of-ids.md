# Telling a copy from a stranger's edit by who made its id

## The problem

A session makes or reads 100 edits behind a cut, and removes milk at the majority. The majority has other adds of milk. Is one a second copy of an edit that the session saw?
The token's filter of 512 bits said "perhaps" for 41 lists of 50, and the whole list then answered `behind` to everybody.

With random ids [no bounded token can tell](bugs/removed-add-bought-through-its-twin.md#what-cannot-be-fixed). So the fix must change what an id says, or what a doubt costs.

## The options

All were settled by the histories that they get wrong. Only the last was built.

| Option | What goes wrong |
|---|---|
| A larger filter | It fills later. A busy list has thousands of edits in a ten-minute cut |
| Hold the removal back from others until the cut heals | It was acknowledged in a region that a checkout has heard, and the checkout would buy what it removed |
| Refuse the removal | A fresh edit would be refused for a cut |
| Show the item, and let only its remover wait | If the add is a copy, another's checkout buys what was removed |
| Each request says that it is a first attempt | A proxy that retries makes two first attempts, and the answer is then wrong. Old nodes refuse the field, and each library's ledger must store it |
| The library names all its own edits in `after` | It cannot name those that it has only read |
| One mark for each maker, in a set | Bob edits behind the cut, and Ann reads that. He moves first, and his adds at the majority have a mark that she has seen |
| The same, with a stretch of time for each | `stale_token` at the majority tells her of his later edits, and stretches his time over them |
| **A stretch of time for each maker at each origin** | See what stays |

A mark is a function of the id, so all copies share it, whoever repeats the request. A wrong or shared mark can only cause a doubt.

- A library ends each id with four bytes of its client's: 11 fixed bits, and 21 random ones. That leaves 42 random bits for each millisecond, as in an id that a node makes.
- An id that a node made has no second *first* copy. So such a row is in doubt only if it, or an edit that the token covers, is a repeat.
- A numbered edit's maker is its writer, and its time is its number.
- All other ids share one mark. They are told apart from every library's, and from each other by the filter, as before.

A row keeps only a hash of its id, so from format 7 on it stores the mark too. A row or a token without marks passes for anyone's, which is format 6's behaviour.

## What stays

- An edit that did reach both sides, and that the token has no room to name, still closes its list. Its quantity is not known, and every answer with the list has it.
- An edit that was sent once can still be in doubt if it fits the filter, and its own maker has edits before and after it behind the cut. That takes a client that uses both sides in turn, or callers on both sides whose ids have no mark.
- Beyond 32 makers with edits that have not spread, the oldest pass for anyone's.

## Cost

| | Bytes |
|---|---|
| A row, until it is collected | 4 more for a library's id, 2 for a caller's, none for a node's or a number |
| A token, for each maker and origin whose edits some replica may lack | 7 to 9, and 222 with 32 makers |
| A token of a read, once all has spread | None |

`makers_and_made_edits_take_little_room` holds the token's figures. CPU was not measured.
