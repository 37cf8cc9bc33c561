# `sync: all` waited out a timeout for each peer

Found by seed 122 `--with apps`, when a change to leaders' handovers shifted its trace. In a healthy cluster, an erase with `sync: all` got `not_all_heard` after two seconds.

**Cause.** The list was collected so often that every peer answered a fetch with the whole of it, in pages. Such an object is taken from one peer, and the others' copies are given up. Their questions still counted as pending, so each was put again only after its timeout of 375 ms.

**Fix.** A peer whose copy is given up is asked again at once (`Host::download`). That erase now takes 0.5 s.

**Test.** The seed, in `seeds_with_erases_and_a_reader_of_the_feed_are_clean`, for as long as its trace stays. There is no story.
