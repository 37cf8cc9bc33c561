# Reads that keep their bytes, and tokens that keep their memory

## The problem

Three calls in four are reads. Each took 8 µs and five allocations on the worker, and opening its token about as much again at the door.
The aim was 2.4 µs for the whole of a read, on a quiet machine at the peak. **That has not been shown:** every figure here is from four cores of a busy machine,
which is about twice as slow. They are µs for a call of the mix, from `scripts/profile work`: the slice at scale 0.02, the `quick` build, one run each.

The call trees showed four things.

- Two reads in five missed the [fast path](fast-path.md). Any message from a peer resets the shard's flag until the flush, and a turn takes frames before requests.
  Those reads got a place, a ticket and a copy of their token.
- A token owned half a dozen blocks, which one thread made and another freed. Its extension had room for two more whole tokens, which almost none has.
- A read made its token anew, then wrote, sealed and encoded it, even where the result was the text that had come.
- The list was walked for its view, which was checked, parsed twice and written again.

## The floor

A read of an unchanged list must check a seal of about 100 bytes, find the slot, compare two short vectors and copy about 500 bytes.
That is three waits for memory in a row (the place, the slot, the bytes), which a batch overlaps, and an estimated 0.4 µs of work.

## What was built

| Change | Where |
|---|---|
| A read in a stirred shard asks `Replica::is_clear` itself | `replica/src/shard/readable.rs` |
| A list's wire bytes stay in its slot until it is recounted, which every change and eviction does. They count as cached, and a full cache keeps none | `replica/src/object/rendered.rs` |
| `Token::is_up_to_date` reads from the bytes that a read would change nothing. The text then goes back as it came, after its seal has been checked | `lattice/src/token/encoding.rs` |
| Any other token is read into the memory of an earlier one, and shown without copies of its vectors. An edit's token is recycled after its answer | `node/src/worker/sessions.rs` |
| SIMD Base64, no splitting of a single token, and items written while the view is parsed | `node/src/{token.rs,render}` |

No token's bytes have changed. Debug builds of a node compare each answer with the general path's, byte for byte. The simulator renders nothing, so it keeps
the views themselves, drops them at the same times, and compares. It also holds `is_up_to_date` to the general path.

| | The rows `read` and `request` |
|---|---|
| Before | 21.9 |
| With tokens opened on the worker, which came first | 19.3 |
| With the changes above | 13.2 |

Of those 13.2, reads take 5.0, which is 6.7 each with their tokens' opening, and prefetching for reads and edits takes 2.1. Cold loads were 4.9 to 5.4 for 100 calls, from 4.7. Kept bytes take room, but eviction changed meanwhile too.

Three of the changes were then switched off in turn, in one build. Each run is set beside one with all of them on, scaled by the generator's time.

| Switched off | `read` and `request`, on → off | |
|---|---|---|
| Asking in a stirred shard | 14.3 → 15.9 | |
| Kept bytes | 11.3 → 11.7 | Within the noise. A miss pays for the copy, and a hit still waits for a cold block |
| The same text | 11.3 → 11.5 | Within the noise |

So **the two ideas that were expected to gain most gained least**, at this scale. By subtraction, about 4 µs came from reusing tokens' memory and the rest, which were not timed alone.
Kept bytes should be timed again on a quiet machine at the peak, and removed if they do not pay for their memory.

What 50,000 short reads of the slice found, at scale 0.015:

| | Bytes were kept | They were not |
|---|---|---|
| The token was up to date | 44% | 1% |
| It came out the same, but some replica may lack an edit, so that took the long way | 12% | under 1% |
| It changed, and every replica has all edits | 12% | 5% |
| It changed, and some replica may lack one | 6% | 20% |

## Not built, and wrong guesses

- **Keeping the whole answer, with its token.** The first idea was to compare the request's text with the last answer's, and so skip the seal.
  But a token names its session's last eight edits for good, so two readers of one list seldom have the same.
- **A faster seal.** SipHash was suspected, and takes 0.12 µs. A new one would be a new version of every token.
- **Names for each change.** A list that has edits which some replica may lack still works out their names at each read, unless it has 24 young rows and so keeps a record.
  That takes 0.5 µs, and only the 18% of reads in the table that find such a list unchanged could gain. While a region is away, nearly every list is of that kind, and no token counts as up to date. That was not timed.
- **A smaller `Token` or `Seen`.** Only the extension has shrunk, to about half. Once their memory is reused, what is left is waiting for cold lines.
