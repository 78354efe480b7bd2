# The outside check of the exchange, prepared work and sealed deliveries

A model that wrote none of the product listed what the brief and the documents promise, recorded what clients sent and got while nodes failed, and judged each record.
It used two checkers: [`lab check`](outside-check.md), and a second one in Python, which is not part of this repository. That has its own data, right answers, and readers of receipts and acknowledgements, written from the documents.

**No run had a wrong answer, or lost anything that was acknowledged.** The runs found faults in the deliveries of a bank that races itself, and two in `lab check` itself.

## What was found

| Found | Whose | State |
|---|---|---|
| Two clients of one bank deliver the same bytes at once. One exited 2, with "has another file", in 4 of 4 tries on a sound lab. After a split of two sites against two, so did both, and every repeat (P59, P60) | The product's | [Mended](bugs/two-machines-of-a-bank.md) |
| `dataset refill` exited 4 for good at a site that held the losing seal of such a race (P31, P97) | The product's | Mended |
| The same race with one site down, split two against one. Both clients and their repeats exit 4 until the site is back; `--replace` gets through (P16, P60) | The product's | **Open**: [a known issue](../docs/known-issues.md), with its test |
| The same race with several files. Two sites each refuse another file, and the command exits 2: in one client with all sites up (seed 70124), and in a repeat too with one down (70107) (P59, P60). The two refusals seem to be counted as f+1 for one cause | The product's | **Open**: a known issue, without a test |
| With `--drills` and any duration, the check handed its members a file in which banks had the role `operate`. It was refused, which broke `AUTHORISED`, `COMMAND_LINE` and `COMPLETES` | `lab check`'s | Mended |
| The judge took `quorate.seed` for the sign of another job, so a settlement of 100 partitions or more broke `VOTED`. An errand draws that number in a loop, so `OutsideCheckIT` could have failed on a host of another speed | `lab check`'s | Mended, with `DoctoredSeedTest` |
| `archive-classes` failed when a killed JVM had left half a line in its list | A script's | Mended |
| The receipts' page did not say that a sealed file has a `root`, so its manifest's digest could not be worked out. No page gave settlement's longest line | The documents' | Mended |

## The promises, by group

The numbers are those of [the list](../docs/promises.md). The second checker splits it further, and adds what only the guides promise.

| Group | Judged in a record | Not judged here |
|---|---|---|
| The brief's five, and the three on robustness | All | |
| Right answers | P1 to P14, P68, P70 to P74 | P69. P8 met only one episode of damage at one site |
| Completion | All | |
| Durability | P24 to P34, P76, P77 | P65: a lab's kill loses no write |
| Names and outcomes | All | |
| Sealed deliveries | All, with quotas and statements | Files of over one part, and a bank's other limits |
| Receipts and traffic | All | |
| Security | P52 to P55, P79, P80 | P56, P57, P66 |
| The command line and housekeeping | P58 to P64 | P67, but for HDFS |
| Upgrades; changes of the sites | None | All. `lab check --changes` has [its own runs](clients-across-an-upgrade.md) |
| Only in the guides: prepared work and the exchange | Prepared maps outlast their engine; dead, paused and wrong executors and rotten files change no answer, nor does a late site; `submit --from` and `--delivered` | How long a late site gets; the exchange's budget and its port |
| Only in the guides: the rest | Encodings and formats, `--expect`, settlement's and statements' rules, `prune`, `refill`, the audit trail | The queue's order and limits, most of SQL, streaming and Hadoop, the times of takeovers, sandboxes, the console, other stores, the stated limits |

Of the second checker's 286 finer promises, it judged 121 in at least one run. The others rest on `lab check`, on tests, or on nothing that a client recorded.

## The runs

Every run that was started is here. The host was shared: a run had two to eight cores' worth until the repeat, so it met few faults for its length. *Calls* are commands, killed ones too.

| Checker | Commit | Seed | Store | Calls | Faults | Verdict |
|---|---|---|---|---|---|---|
| Second, before its new errands | `812cd4a49` | 70101 | Local | 1,222 | 15 | 89 held |
| Second, embedded | `812cd4a49` | 70102 | Local | 56 | 1 | Stopped: 10 broken by its own wrong guesses on CRs and on the federation's file |
| Second, embedded | `812cd4a49` | 70103 | Local | 723 | 20 | 84 held. 4 broken by the races of a bank's two machines, and one by a reason that it did not read |
| Second | `812cd4a49` | 70104 | HDFS | 42 | 1 | Stopped: it had started no receivers |
| Second | `812cd4a49` | 70105 | HDFS | 640 | 13 | 94 held, 2 broken by the twins |
| Second, embedded, only banks | `34fd64df5` | 70106 | Local | 526 | 11 | 77 held. One broken by the open issue, and one by its wrong guess on a close |
| `lab check`, 1 min | `812cd4a49` | 70111 | Local | 1,196 | 30 | 22 held, 3 broken by its own fault with roles |
| `lab check`, 30 s | `812cd4a49` | 70112 | HDFS | 1,154 | 34 | 21 held, 4 broken by its own two faults |
| Second | `18c79eccd` | 70107 | Local | 419 | 24 | 89 held, 2 broken by the open race of several files |
| `lab check`, 30 s | `18c79eccd` | 70113 | Local | 1,065 | 32 | **All 25 held** |

**The repeat after the last fix** ran on `783adc5db`, whose shipped code is that of `18c79eccd`, side by side on 26 cores.

| Checker | Seed | Store | Calls | Faults | Verdict |
|---|---|---|---|---|---|
| `lab check`, 0 s | 70121 | Local | 532 | 16 | 22 held, none broken, 3 untested |
| `lab check`, 0 s | 70122 | HDFS | 620 | 20 | 21 held, none broken, 4 untested |
| Second | 70123 | Local | 1,351 | 11 | 114 held. One broken, once, by the open race with a site down |
| Second | 70124 | HDFS | 1,116 | 13 | 96 held. One broken, once, by the open race of several files |

The second checker's repeats had time for only three and two episodes, and only that on HDFS had a liar. As first judged, each also had a break by its last wrong guess, below.

`lab check` ran with `--lies --drills --large 0` and the duration shown; with none, it runs only the drills. An *embedded* site has one machine, and the others two.

## What the second checker got

It was written before the exchange and sealed deliveries. None of its former verdicts was eased, but for one case: `submit --from` may exit 2 if its files were lost meanwhile, as `adopt` may.

- **Adapted.** It spoils the exchange's files in place of Spark's shuffle, and two sites get 2 MiB of exchange, so that there are such files. A refill may also lack nights. Errands end between two steps.
- **Banks.** Three banks with two machines each deliver, repeat, replace, withdraw, close, correct and fetch statements, and are killed meanwhile. Among their deliveries are duplicates, used names, another bank's lines, files that are cut short, rivals for a name,
  and a file that meets its close. A fourth bank races itself at its quota. Two nights are closed with the same bytes at once. A site may sign for files that it does not keep.
- **Prepared work.** Executors are killed, paused and restarted while `prepare` runs, and one flips bits. On idle sites all executors or all engines die, and the next `prepare` must map nothing. Then the kept files rot, a file changes in place, and `submit --from` must be right.
- **Others.** A late site, seven encodings of input, foreign formats, sites that disagree on a folder, checksums in `--expect`, and bad names.

Its new verdicts noticed all of 30 records that were each falsified in one entry. Those on twins failed on real records.

Its own wrong guesses, each seen in a record and then mended:

- It expected a CR to count for nothing in settlement's limit on a line. The job's rule counts it.
- It gave banks a federation's file that lacked their later machines, and admitted them without starting the lab's receivers.
- It took a close that was refused for a broken promise, though one site had missed the file and another then hid it. That is beyond f, and the refusal says to deliver the file again. The bank now does, and its next close must succeed.
- After the first mend it demanded exit 3 of a file that meets its bank's close. While that close is not yet bound there is no decision to show, and the exit is 2. The repeat's records were judged again with that rule.
