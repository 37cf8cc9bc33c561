# A restore changed which regions a claim had not heard

Status: fixed.

## How it showed

A test of the operator's tools found it. A claim missed an add in a cut-off region, and said so: `absent`, with `east` in `unheard`. After a restore into three regions
its repeat had an empty `unheard`, and so passed for certain. After a restore into the same five in another order, it named `west`.

## Cause

An outcome keeps its unheard regions as seat numbers. The backup did not say whose seats those were, and the new cluster read them as its own.

## Fix

The manifest lists the regions, and a restore gives each outcome the seats that the same names have in the new cluster.
If one of them has no seat there, or the manifest has no list, the outcome names every region. That promises less than the first answer did, and never more.
An outcome that had heard all regions is left as it is.

## Test

`a_restored_outcome_names_its_unheard_regions_or_else_all`, and `the_survey_of_an_older_build_has_no_regions`.

## Cost

The survey and the manifest each have a new field, which older builds ignore and newer ones can do without. The format's number stays.
From an older build's backup, a repeat that would have named some regions names all, even if the regions have not changed.
A region that the new cluster lacks is not named.
The regions are read from the first node that answers, so a backup of mixed builds may lack them too.
