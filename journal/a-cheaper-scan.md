# A cheaper scan

Date: 2027-01-05
Status: Replaced by [setting aside](what-a-scan-sets-aside.md), which parses every line. It was a gain of a sixth in the kernel, where a half was needed.
Problem: Every site scans all input, and a survivor scans it again for one stripe. That [cost 0.28 of a run](stripes-in-the-engine.md), and more on a busy host.
Options: Fewer instructions for each line; fewer Spark tasks; the compiler's flags; another keyed check of the input.
Result: A job may find a line's stripe from its text, validation converts nothing, and line ends come in bulk. A sixth of the lines costs 15% less, and half 10% less.

## Where the time goes

We profiled a lab's four executors with `perf`, in their fourth job of 2 GiB. A site that keeps half of the lines spent 250 ns on each line of the input in its tasks' threads, reduces included.
Of that, parsing and validating took 46, finding the stripe about 33, the input's check 27, line ends 12, and the system's copy 10. Spark's threads added 54, and the compiler 20.

**The scan suffers most from a busy host.** Finding line ends takes 15 ns a line at best, and 25 to 30 for long stretches of the same run. We take the cause to be the other thread of the same core,
since this code never waits for memory and so has no idle time to share. That would explain why the standard setting, which uses every processor, shows a dearer scan than the kernel alone. We did not profile that setting.

## What was kept

These are the kernel's maps with the store's check, in nanoseconds for each line of 0.7 GB. Each is the sum of every task's best time, and the variants ran side by side on a busy EPYC.
Two JVMs with the same code differ by up to 10. All variants gave the same digests.

| | One stripe of six | The one that validates | Three | Three, with the one that validates | No stripes |
|---|---|---|---|---|---|
| Before | 109, 112 | 140, 143 | 156, 170 | 177, 181 | 188, 191 |
| After | 91, 97 | 118, 118 | 146, 151 | 155, 164 | 182, 201 |

- **The stripe from the text** gave about 12. Settlement compares four words of a line with the bounds, which it has turned back into text. `StripeKey.searchAmong` is the job's own code, so nothing rests on it:
  each line still goes to exactly one stripe, and every emitted key is still checked against that stripe. Bounds that no valid line could have are left to the kernel's search.
- **Validation without conversion** gave the last stripe about 7. The parser keeps the amount and the banks as text until a line is mapped.
- **Line ends** went from 15.2 to 10.8 in a loop of their own: copied in bulk 3.6, and stretches of 16 KiB 0.6. An earlier trial had lost the first in the noise of whole maps.
- **An emitted key** is first tested by its leading eight bytes. That gain is too small to measure alone.

## What did not help

| | |
|---|---|
| Three maps of 128 MiB in a Spark task, not one | The executors took 23.4 and 23.3 core-seconds, against 24.0 and 23.1. Spark's threads saved what the tasks' threads lost |
| Larger limits for inlining | 89 against 93 for one stripe, within the noise, as twice before |
| `-XX:+UseCondCardMark`, against threads that share a card | Nothing that stood out from the noise, with four threads |
| Compiling anew when a takeover meets other branches | Not the cause. The first 2 GiB of a new set of stripes cost at most a tenth more than the next |
| The two HMACs for each chunk, and the set-up of a map | Each is under 1% of the profile |

## What is left

The check of the input is now the largest item, a quarter of a takeover's maps. PolymurHash needs an unsigned product, which Java has only from version 18 on, and its library makes up for that with extra instructions.
A version of our own might be twice as fast. But it would be cryptography of our own, so we did not write it.

The search for line ends depends on the compiler's use of vectors. With `-XX:LoopUnrollLimit=16` every map took about 110 ns more for each line, presumably for that reason, and no test would notice.
