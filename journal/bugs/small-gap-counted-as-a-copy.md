# A small correction was lost at every site, while each said `ready`

## How it showed

A correction replaced one file, 0.5% of a delivered night. Each site's own disk was then replaced in turn, each time after `ready`. The file was gone everywhere, and `dataset show` still listed four holders.
A tester found it, on running processes.

## The cause

A site that lacks under 0.75% of a dataset stays a holder, since a job's budget can fetch the rest. But nothing fetches it until a job reads it, and readiness took such a holder for a whole copy.

## The fix

Serving a job and being a copy are now two things. A site with a gap still takes jobs, and mends what they read. It announces the gap, and no site counts its copy towards the 2f+1 that readiness needs.
`sites`, `doctor` and `dataset show` name the missing file and the remedy.

## The test

`InputCustodyTest.aCopyWithASmallGapServesJobsButCountsForNobodysReadiness`.

## What it costs

One new field in an announcement, which an older site skips. A second site with a gap needs input, even if the two lack different bytes.
