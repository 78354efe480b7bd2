# Cheaper checks and digests of input

Date: 2027-01-08
Status: SHA-256 in lanes stands, for JDK 25 with AVX-512. [NH](profiling-the-night.md#checking-input) has replaced GHASH, which `371cdc2a` still has.
Problem: In a profile on a busy Xeon, the keyed check cost 0.45 core-seconds a GB and reading 0.26. Hashing new files cost 1.05 more, at every site.
Options: Poly1305; GHASH; direct buffers; memory maps; SHA-256 of many chunks at once.
Result: GHASH where it is fast, and sixteen SHA-256s in the lanes of a vector. Each halves its cost. Reading stays as it was.

The figures are core-seconds a GB of one thread on a shared EPYC (Zen 5). Unless said otherwise they are the best of eight passes, in small programs apart from the product.

## The keyed check

[The tag](input-against-a-writer.md) needs a universal hash, which should come from a library.

| For chunks of 64 KiB | JDK 17 | JDK 25 | JDK 25, AVX2 only |
|---|---|---|---|
| PolymurHash | 0.20 to 0.22 | 0.18 | 0.17 |
| Poly1305, as ChaCha20-Poly1305's associated data | 1.6 | 0.074 | 1.6 to 1.8 |
| GHASH, as AES-GCM's associated data | 0.35 | 0.33 | |
| GHASH, by encrypting slices of 4 or 16 KiB | 0.20 to 0.23 | 0.083 to 0.093 | 0.33 to 0.35 |

I expected encrypting to cost more than only authenticating, and Poly1305 to win. But one machine writes a tag and another checks it. With Poly1305, a site's older machines would pay nine times as much, or fall back to SHA-256.
So a machine writes GHASH tags where they are fast, and Polymur tags elsewhere. The index has the same layout: a reader tries both kinds, and starts with the one that matched last.

**Cold GHASH was a trap.** Alone in a JVM its first GB cost only 0.45 more, so I first built it without a warm-up. A lab's first `adopt` then took 50 core-seconds where it had taken 38 (one run each, on a loaded host).
Beside a busy compiler, a thread's first 260 MB cost 3.3 and 4.6 core-seconds, against Polymur's 0.11. So a thread now warms it up, which took 8 s in an idle JVM and over 14 s beside that compiler, and until then the process writes Polymur tags and checks the others by SHA-256.

In the product, on JDK 25, a checked read went from 0.27 to 0.20 (medians of seven; at best 0.16), of which the read is 0.06.

## SHA-256

The processor's SHA instructions cost 0.63 to 0.67, since each round waits for the one before. But a file's digest is made of its chunks' digests, and those are independent.

| Sixteen chunks at once | JDK 25 | JDK 17 |
|---|---|---|
| The schedule and the rounds in two loops | 0.38 to 0.52 | |
| In one loop | 0.30 to 0.35 | 0.45 to 0.59 |

A block of all sixteen takes some 2,300 vector instructions, so four in a cycle at 3 GHz would give 0.19.
This is an implementation of our own, which we avoid elsewhere. It has no secret, and one right answer: each process compares it with the JDK's before using it, and clients and coordinators use only the JDK's.
A task hashes copies of the chunks that it was handed, so it need not read ahead. The code is [held back until it is compiled](vector-instructions.md#cold-code): its first 200 MB cost 3 core-seconds a GB.

## Reading

| From the page cache, on a loaded host | JDK 17 | JDK 25 |
|---|---|---|
| Into an array, as the product does | 0.20 | 0.18 |
| Into a direct buffer only | 0.20 | 0.20 |
| From a memory map into an array, without unmapping | 0.14 | 0.16 |

The JDK's second copy stays in the processor's cache, and is lost in the noise. A map saves little, cannot be released on JDK 17, and turns a file that is cut short into an error of the JVM.
