# A repeat at a replica that was left out took the edit that had replaced it

Status: fixed from format 7 on. It was found by the lattice's search, once that drew cuts which leave a replica out.

**How it showed.** A session set milk to 2, and then to 5 with the first in `after`. It repeated the first under its newer token, at a replica that had been away beyond `remember_mib`. After the heal the milk was gone.

**Cause.** Such a repeat is void because the later removal follows it. The majority had collected both, and dropped what the later one follows. So the repeat took the later set, and was itself spent as a late copy.

**Fix.** While a replica is left out, a collection keeps the removals that follow another edit. They get another pass on the next day.

**Not chosen.** To let no late copy take anything. A resent edit, and a first copy that comes after its repeat, must.

**Test.** `late_edits_show_what_the_oracle_says`, whose seed 1786 it is.

**Cost.** During such an absence, a row for each removal that had an earlier edit of its item in `after`.
