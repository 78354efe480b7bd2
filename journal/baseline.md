# The baseline

The main job first ran from submit to a verified result at commit `46fc7f4`, the baseline. Later versions
are measured against it, alternately and on the same data:

    git worktree add ../baseline 46fc7f4 && (cd ../baseline && mvn -q -Dquick -DskipTests package)
    bench/run versions --size 8G --workers 0 --against ../baseline

The latest comparison is in [the journal](measurements-before-the-release.md#against-the-baseline). The first follows.

An ordinary night of 8 GiB, four sites pinned to 8 cores each of a 32-core AMD EPYC virtual machine, the embedded
engine, 80 ms and 200 Mbit/s, no fault. Another benchmark ran on the two standbys' cores meanwhile. Every answer was the
generator's, and every task ran exactly twice. The raw figures are in `bench/results/baseline.txt`.

| Commit | Cold, s | Three warm runs, s | Core-seconds a GB at all sites, warm |
|---|---|---|---|
| `46fc7f4`, the baseline | 11.4 | 6.56, 5.67, 6.31 | 9.83, 8.56, 9.29 |
| `8fe959d`, after the first check of the promises and its fixes | 9.86 | 7.10, 6.29, 6.43 | 10.1, 9.27, 9.47 |

The later commit was slower in each of the three pairs, by 2 to 11%, though the ranges overlap. No speed work lies
between the two.

Two things cannot be measured at the baseline. Its lab counts no bytes on the links. And its Spark clusters do not
start: every executor exits with code 70, and `lab up --workers 2` waits ten minutes for a machine. We learned that by
losing a sitting to it, so the benchmark now gives a lab 90 s.
