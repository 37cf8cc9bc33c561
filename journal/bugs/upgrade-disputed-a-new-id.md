# After an upgrade, an edit that never counted disputed its item

Status: fixed. No release had it. Found by a model testing the fixes of counting.

**How it showed.** A replica restarted behind a cut and took a writer's old id. After the heal, the list answered `behind` everywhere.

**Cause.** Meanwhile the majority had collected that writer's rows of format 4 into a watermark, which covered the new id too.

**Fix.** A collection of format 5 lists every id that it passes, whichever format made the row. So no watermark rises after the upgrade.

**Test.** `a_collection_after_an_upgrade_disputes_no_id`. `tests/cases/afterfix-71` has it on real nodes, but depends on when they collect.

**Cost.** 4 or 11 bytes for each edit that was uncollected at the upgrade.
