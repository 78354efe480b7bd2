# Every core-second

Date: 2027-01-10
Status: Stands.
Problem: A night on one host costs all sites 9.4 core-seconds a GB, for a goal of 7. Tuning the kernel alone had twice gained nothing there.

## Where they go

`perf` sampled eight cores, with all their processes and Linux, during the fault-free nights of `testing/bench/run sweep --size 4G --cores 2`, at `e940d695` on JDK 25.
That is the standard setting at a quarter of its size. The host was a busy EPYC (Zen 5). The benchmark itself counted 8.1 to 10.5 in these runs.
Figures are core-seconds a GB at all four sites.

| What | AVX-512 | Held to AVX2 | Grows with the input |
|---|---|---|---|
| Reading: in Linux; the copy to the heap | 0.35; 0.07 | 0.33; 0.06 | yes |
| The input's check: NH; its HMACs | 0.14; 0.04 | 0.18; 0.04 | yes |
| Line ends | 0.12 | 0.13 | yes |
| Parsing | 1.04 | 1.32 | yes |
| Dealing to stripes and partitions | 0.52 | 0.52 | yes |
| Packing, of segments and of what is set aside | 0.52 | 0.49 | yes |
| Sorting, in maps and reduces | 0.58 | 0.56 | yes |
| SHA-256 of the segments | 0.34 | 0.35 | yes |
| Unpacking, and dealing to a reduce's ranges | 0.27 | 0.26 | yes |
| Matching and totals | 0.13 | 0.13 | yes |
| Checksums | 0.05 | 0.05 | yes |
| Copies into and out of the exchange | 0.11 | 0.11 | yes |
| Its sockets and their threads | 0.24 | 0.25 | yes |
| Page faults, and clearing fresh memory | under 0.01 | under 0.01 | |
| The rest of the tasks: later rounds, samples, opening files, interrupts | 0.73 | 0.72 | partly |
| Executors' compilers; their collectors | 1.06; 0.02 | 1.00; 0.02 | no |
| Executors' calls to their driver, and other threads | 0.47 | 0.52 | no |
| Drivers | 0.83 | 0.89 | no |
| Coordinators | 1.47 | 1.60 | no |
| All | 9.1 | 9.6 | |

- **Nothing hides outside the kernel.** The tasks take 4.9, which is the kernel's harness on the same busy host (1.05 at a site) with reading and its check. The 0.67 that we had quoted is that of a quiet core.
- **Page faults, the collector and copies**, our suspects, are 0.2 together.
- The last four rows are 17 core-seconds a night, and so weigh a quarter as much in the standard setting.
