# While `adopt` waits

Date: 2027-01-05
Status: in use
Problem: With one site dark and another lacking a file, `adopt` was silent for 24 hours, never looked again, and blamed only the dark site.
Options: report only; poll and bind any agreement; poll and bind only a copy that some site had at first.
Result: The third. Every call that waits for sites also names them, through one class, `WaitReporter`.

## How we knew

A review of the release cut one site off and left a file out at another. The client asked each site once. Two sites agreed and the
dark one could still make a third, so it waited. Its last message listed only the sites that had not answered.

## What may be bound

The user's `adopt` says that the delivery is complete now. The old client bound only what 2f+1 sites held at their first answer.

| Option | Why not |
|---|---|
| Report, and do not ask again | The operator delivers the file and nothing happens |
| Bind whatever 2f+1 sites hold at some poll | Sites agree in passing: each has an empty new file, or a bank has deleted a file to send it again |
| The same, once it has stood still for some time | No time is long enough for a transfer that has stalled |
| Bind only what f+1 sites had at first | A file that reached one site first and the others later would never be bound. And a file that one site had, and then lost, would be left out |

`LateAgreement` counts a site whose files have changed only if all of this holds:

1. Its copy is one that some site had at first, and it gave the same answer twice in a row.
2. It has no fewer files than it had at first.
3. If fewer than f+1 sites had that copy at first, they may all be liars. Then the copy must contain each file that this site had,
   at no shorter a length.

Each site is judged by its own history, so a liar can exclude only itself. The price is that removing a stray file does not let a waiting
`adopt` succeed: it exits 2, and a repeat binds. From outside, that removal looks the same as a bank's deleting a file to send it again.
When the first answers already rule agreement out, `adopt` exits 2 at once, as before. A liar can bring that about only while a
correct site differs too.

## What a poll costs

A site's reply carries a digest of its listing. The client sends it back, and the site answers "unchanged" without its engine if the
folder still lists alike. Asking for new files only would not have done: it rewrites the site's cache file each time, and reads everything
on a file system without stamps. There a changed listing still costs a whole reading. The pause is four times the site's last call, from 2 to 30 s.

On a lab of four sites with d cut off and c lacking one of two files of 64 MiB (one run each, on a host with a load of about 55 on 32 cores):

| | Seconds after the command began |
|---|---|
| Both causes are printed | 5.0 to 5.9, in four commands |
| Half the file is written at 15 s: "has other bytes" | 17.8 |
| The rest is written at 25 s: exit 0 | 28.0 |

## The advice

"Deliver the files again, then run `dataset adopt` again" exited 3 for whoever had corrected a file, since the name was bound. For a copy
of a job's output it named `dataset put`. A site cannot tell a correction from damage, so `DatasetAdvice` gives both commands, and
`DeliveriesIT` runs them as printed. The first idea was to lengthen the reason that a site sends when it steps aside. Peers cut that at 240
characters, and a liar writes its own, so each site now adds the advice to the stall itself.
