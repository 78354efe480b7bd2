# A derived dataset's manifest says where each file lies

Date: 2027-01-05
Status: adopted
Problem: A correction of one file cost a whole new dataset: every byte delivered, stored and hashed again. Nothing said which of two results was the current one.
Options: copies or links; a list of layers beside the manifest; a root for each file in the manifest. For the link between jobs: one predecessor, or several.
Result: A root for each inherited file. On HDFS, deriving from 595 MiB made all four sites together read 2.7 MB. A job may supersede up to four others.

## Where the files lie

Only the last option was built.

| Option | Why not |
|---|---|
| Copy or link the base's files into a new folder | HDFS and object stores have no hard links, and a copy takes time in proportion to the night |
| A manifest of contents only, with a list of layers beside it | Every reader would need each ancestor's manifest to find a file, and a lost one would make sound files unreadable |
| **`ManifestFile.root`** | Reading, read-ahead, locality and repair each changed by a line. The price: the same files, derived or uploaded whole, have different manifest digests |

The binding lists these roots, because the core decides what is deleted and reads no manifest. Each holding statement repeats the list, from the site's own reading of the
manifest, so a client cannot leave a root out. A removed base's folder stays whole. Deleting only its replaced files would need a count of references for each file.

## What a site signs for

Trusting the site's earlier statement on the base would have cost nothing, but a delivered file may have been overwritten since. That is likely on the night of a correction.
So each root gets the survey that `adopt` uses, which reads what has changed by its stamp. Uploads were not remembered before, and now are. Like `adopt`, and
unlike `put`, this does not see a disk that has rotted under an unchanged stamp. The first job that reads the chunk does, and the site then forgets the file's digest,
so it does not sign for a file that it knows to be damaged.

The survey also tells the core that the root is wanted, which already protected an upload for an hour against a racing `dataset rm`. That left a site that is cut
off, and learns of the removal but not of the derived dataset. It now deletes no upload until it has heard a quorum twice in a row.

One run on four sites with HDFS, on four cores in all. The bytes are those that all processes of the lab read, sockets included:

| | Time | Read |
|---|---|---|
| `put` of 191 MiB | 12.4 s | |
| `derive` from it, one file replaced and one left out | 2.9 s | 3.9 MB |
| `derive` from 595 MiB that were adopted | 2.3 s | 2.7 MB |

## What a correction maps

The nightly script on a night of 41 files and 392 MiB, in six stripes on four sites. One file of 5 MB was replaced, and one left out. Each site ran 51 reduces
as well. Both corrected results equal the generator's answer.

| Base | Maps that each site ran | Reused |
|---|---|---|
| Not prepared; its job left its outputs | 3, which is the new file in each of the site's stripes | 207, and none to run once the other file was left out too |
| Prepared | 3 | 117 |
| An audit of the base that was not prepared | 210 | 0 |

## Which result is current

The register orders no two names, so sites cannot agree on which of two corrections of one job came first. A register name for "the successor of ID" would decide it, but
a failed correction would then take that name for ever. So both are shown as rivals. With one predecessor for each job they could never be reconciled, which is why there may be several.

A repeat of `submit` that names another predecessor exits 3. The other options of a repeat are ignored in silence, but this one is in the receipt, and its user would believe it recorded.

`status` does not list all jobs to find a successor, since that checks signatures in proportion to the federation's age. Sites name the related jobs, and the client checks only those.
