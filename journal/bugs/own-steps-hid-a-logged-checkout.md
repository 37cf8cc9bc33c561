# A cluster's own claim hid a logged checkout from an import

Found by a model testing the operator's tools.

**How it showed.** Bought milk came back, if the folders had the checkout only in their logs and the restored cluster had decided any claim on that list.

**Cause.** Any later position passed for being further on in the folder's history.

**Fix.** Only the steps from before the restore or the new lineage count as that.

**Test.** `steward-05`.
