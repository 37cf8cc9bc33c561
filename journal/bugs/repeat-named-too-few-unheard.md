# A repeat named too few regions in `unheard`

Found by a model that reviewed the code.

**How it showed.** West acknowledged an edit that only central copied, and was emptied. Central's report came late. The first answer said `unheard west central`, and a repeat only `central`.

**Cause.** Harmed regions were added at the offer if someone was known to be absent, and otherwise only to the first answer. Repeats come from the record.

A second way was read beside it. A fetch can carry a coordinator past its own entry. It then judged the reports by what later entries had agreed on, and confirmed with nobody late.

**Fix.** The operation carries the harmed seats, and one function joins them to the unheard ones, for the record and for the answer (`claims/unheard.rs`). A coordinator decides nothing once it has taken the turn.

**Tests.** `a_repeat_names_a_harmed_region_beside_one_whose_report_was_late`, and `an_entry_whose_turn_is_taken_is_not_judged_by_what_later_ones_have_agreed_on`.
Stories cut `unheard` off every repeat. They now let it name more regions, and never fewer.

**Cost.** Three bytes in an entry while a region is harmed, in format 5. Until an upgrade is finalised, such a region is named even if all are heard.
