# Several inputs

## The problem

A job read one dataset. To join a night with a table of accounts, a user had to copy both into a third. About 25 classes asked a job for its one dataset.

## Options

None but the chosen one was built.

| Option | Why not |
|---|---|
| The client binds a union dataset, as `derive` does | No protocol change. But each join binds a name for ever, 2f+1 sites must look for every file first, equal paths collide, and the receipt names the union and not its parts |
| A list of inputs everywhere, and a file is a pair of numbers | Every split, damage report and kept map changes, in the kernel, engine and protocol |
| **One joined list of files, made where the manifest is read** | Chosen |

The specification keeps its first input where it was, so a job of one input keeps its digest. Each further input says how many files precede it. Custody has no manifests, and
with that number it still repairs a damaged file in the right dataset. The engine checks the number when it joins the manifests.

Tasks see each input as a folder of its name. Both adapters and the reports of rejected lines keep files by path, and so work unchanged if two datasets have a file `part-r-00000`.

## What it costs

- A dataset whose name starts with `_` would be a hidden folder, so it is refused as one of several.
- The name is in the paths that a mapper is given, and a correction has another name. So a job of several inputs reuses no maps.
- Each dataset is at 2f+1 sites, but not always at the same ones. A site that lacks any input is a faulty one for that job.

## An earlier job's result

Reading the parts where they lie was the first plan. But a part is at f+1 sites, and no site has all parts of a striped job, so one dark site would stall the next job. The parts must reach 2f+1 sites first, which
`dataset from-job` does. It needed room for the whole result at the client. Now a result that does not fit passes part by part: once for the manifest, and once for each site that lacks it, so three times at four sites.
The client's link sets the pace. Copies between sites would be faster, but need a budget in custody, and digests of chunks that no receipt has. That is not built.
