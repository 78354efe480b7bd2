# Vector instructions for line ends and parsing

Date: 2027-01-08
Status: Built, for JDK 25 on x86. The parser for JDK 17 did not get faster. Parsing has since come to [AVX2](profiling-the-night.md).
Problem: In a profile on a busy Xeon, parsing cost 0.77 and finding line ends 0.31 of a site's 4.6 core-seconds a GB.
Options: Vector code in the job; general vector loops in the job API; the Vector API on JDK 17; fewer instructions in the plain parser.
Result: The API has `LineScanner`, and a process uses its vector loops once they are compiled. Both costs halve.

All figures are CPU time of one thread on a shared EPYC (Zen 5), for an ordinary night with lines of 149 bytes. A busy sibling thread adds up to half, so variants ran side by side. The best pass is given, and the median in brackets.

| Core-seconds a GB | Before | JDK 17 | JDK 25 with AVX-512 |
|---|---|---|---|
| Line ends, with the test for appended archives | 0.067 to 0.071 (0.086 to 0.097) | 0.069 (0.084) | 0.031 (0.045) |
| Parsing into five words | 0.30 to 0.33 (0.40 to 0.42) | 0.33 (0.38) | 0.16 (0.25) |

**The roofline.** Touching every byte once, as the search for line ends does, costs 0.03. Parsing costs five times that. The checks and conversions proper are a fifth of it;
a third is plain code that checks the calendar and packs the words, and the rest finds the amount's end, counts commas and checks bounds.

## Where the code lives

A prototype had a vector parser for this one format inside the job. That needs static constants, which keep a site from reusing a job's classes, and the kernel's array, which a job in a shared JVM must not see.
Each copy of the job would be compiled anew, at 20 to 25 core-seconds in the prototype, and its author would build against an incubating module.

So a job describes its fields by a `Picture`, as in COBOL, and all jobs share one set of loops. The constants of a picture are data in registers, so nothing is specialised.
The settlement job's own parser stays the definition, and gets every line that the pictures do not accept.

| Shape of the loops | Parsing |
|---|---|
| One loop for a picture, with tables for each width of the amount | 0.177 |
| Three short loops, with the same tables | 0.171 |
| The same without the Vector API's bounds checks, which we did not keep | 0.156 |
| Pad the amount with zeros first, so that all constants stay in registers | 0.163 |

I expected the first to be bound by its long chain of dependent instructions, and splitting it to halve the time. Splitting gained little. The last shape was kept as the simplest.

## Cold code

Until the last compiler has had a method, each vector is an object. So no task runs vector code at first. After 64 MiB of work, or during an executor's warm-up, a thread repeats each loop on six made-up lines until a turn allocates nothing.
It then compares the result with the plain loop's, and switches the process over. That takes about 2 core-seconds for the two uses here. A JVM that never compiles the loops, or a processor without the instructions, never switches.
A timing would have decided wrongly on a busy host.

Child JVMs get no vector code: each would compile it again, and the JDK's warning would appear in the job's log. With AVX2 alone, only line ends use it.

## What did not help JDK 17

It lacks the instruction that turns a mask into bits. A prototype that counted masks instead parsed for 0.24 (0.38), against 0.33 (0.40). That is too little for a second set of loops.

The plain parser has no one dear part. Of 84 ns a line on a loaded core, leaving out the commas saved 12, the date 7, the UETR 6, the amount 6 and the separators 3. These ran in turn in one JVM:

| Change | Median time |
|---|---|
| Commas counted 64 bytes at a time, against a mispredicted loop | 7 to 16% more |
| Commas 16 bytes at a time; separators by words; the amount read from its end | Each within 2% |
| A table of the banks seen | 2% less |
| A table of the dates seen | 1 to 3% less |
| Both tables | 8% less |

I had blamed the mispredicted end of the loop over commas. Where two threads share a core, the number of instructions seems to matter more. The two tables would save under 0.03 core-seconds a GB, and put two caches into code that all sites trust, so they were left out.

## The jobs' jar

Its digest is part of a job's identity. It has no vector code, yet seven of its classes differed between javac 17 and 25, and its manifest named the JDK. It is now compiled by a pinned Eclipse compiler, and had the same digest from both JDKs.
Parsing was as fast: 0.169 against 0.176.
