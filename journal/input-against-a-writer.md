# Checking input against someone who can write to every store

Date: 2027-01-05
Status: built; it replaces the CRC of [checking-input.md](checking-input.md)
Problem: Tasks checked input by CRC32C. Banks write into every site's store, so one of them could change a file alike at all sites, and a wrong total was certified.
Options: SHA-256 of every chunk as it is read; file stamps that a writer cannot keep; a checksum with a key that the store does not hold.
Result: A keyed tag for each chunk, with SHA-256 as the fallback. Indexes and remembered hashes carry an HMAC. Reading costs 0.2 core-seconds a GB for the check, where SHA-256 costs 0.7.

## How we knew

A review changed a payment from NEW to CXL after `adopt`, adjusted unused digits to keep the CRC, and kept the file's length and time. Another net total
came back with a valid receipt. The earlier entry had reasoned that whoever can write to a store makes that site one of the f. That is wrong for a party that delivers to all of them.

The CRC was not the only way in. Everything else that vouched for input lay in the same store, with no key:

- **The index.** A split reads only its own entries, and a CRC tied each entry to the file's digest. So a writer could replace a chunk together with its SHA-256.
  Checking by SHA-256 alone would have mended the example and left the hole.
- **The remembered hashes.** A writer could pair a corrected file's stamp with the old digest, and put the old bytes among the repairs. `adopt` would then bind yesterday's file while the store showed today's.

## The options

**Stamps** (inode and time of change, taken before and after reading) cost nothing for each byte, but they do not hold. On ext4, a writer that has a page of the file mapped and dirty
changed NEW to CXL with inode, time of change and time of modification all kept. On tmpfs that worked even after a sync. Stamps also miss bits that rot, and other file systems have other stamps or none.
They remain a cache for `adopt`, where a miss is found when the file is read.

The other two need a function over every byte. This is its cost alone, on chunks of 64 KiB in the processor's cache, JDK 17, on a busy AMD EPYC host:

| Function | Core-seconds a GB | |
|---|---|---|
| CRC32C | 0.02 | Anyone can forge it. A secret start value does not help, since the changes that keep a CRC do not depend on it |
| SHA-256 | 0.57 to 0.62 | No secret |
| SHA-256 with the SHA instructions turned off | 4.1 to 4.2 | As on older servers |
| GMAC, from the JDK | 0.28 to 0.76 | The JDK copies the data twice. The first GB of a JVM cost 1.3 |
| AES-GCM in slices of 4 KiB, keeping only the tag | 0.23 to 0.26 | The first GB cost 0.5; without slices, 1.5 |
| PolymurHash (hash4j) under an HMAC | 0.16 to 0.21 | The first GB cost 0.2 |

A keyed check is paid twice: every site computes the tags at `adopt`, and f+1 sites check them. So AES-GCM would cost more CPU in all than SHA-256 (6 x 0.24 against 2 x 0.57).
We built SHA-256 (`8dbea06`) and PolymurHash (`33f112f`), both with the same authenticated index, and ran them in turn in the standard setting ([raw figures](../testing/bench/results/input-check.txt)). Medians, then best to worst:

| | SHA-256 always | Keyed tag |
|---|---|---|
| Reading on one thread, core-seconds a GB; 0.40 without any check | 1.08 | 0.61 |
| Hashing at `adopt`, likewise | 1.07 | 1.25 |
| From submit, s | 13.9 (11.1 to 14.8) | 9.4 (7.9 to 11.0) |
| From submit, core-seconds a GB at all sites | 12.0 (9.6 to 13.0) | 8.2 (6.8 to 9.5) |
| From files on disk, s | 17.0 (13.9 to 18.0) | 13.0 (11.1 to 14.5) |
| From files on disk, core-seconds a GB | 16.2 (13.5 to 17.3) | 13.3 (11.4 to 14.7) |

**The last four rows overstate the gain.** The host was contended, and more so in the turns of SHA-256. The first two rows hardly varied, and they explain about 1 s and 0.9 core-seconds a GB
from submit, and 0.2 core-seconds a GB from files on disk.

## Why the keyed tag

The time from submit matters most, a takeover pays for the check twice, and a provider without SHA instructions would pay twenty times as much for SHA-256. A key is needed in either design:
without one, a split could trust its index entries only by hashing the whole index, which is 490 MB for a file of 1 TB.

The tag is `HMAC(key, the chunk's SHA-256, PolymurHash(key', chunk))`. PolymurHash is a universal hash: its author proves that two different chunks of 64 KiB collide for at most one key in 2^44.
The HMAC hides its values, which the proof requires. A writer cannot test a guess without a site reading it, a wrong guess is reported as damage, and a wrong result needs a right guess at f+1 sites with different keys, or a lying site as well.
A tag that does not match is not the last word: SHA-256 then decides. So a new key, or another version of the library, costs time and nothing else.

The key is derived from the site's signing key by an HMAC, so there is no new secret to keep, and it outlasts a lost state folder.

## The price

- The engine and its executors hold the key, so a job's code can read it. Such a job can already change the executors themselves: see [what must be trusted](../docs/internals/trusted-base.md).
- After an upgrade from 0.1.0, or when a site's keys are replaced, no index is believed. The first task that reads each file hashes all of it again. Repeating `adopt` does that ahead of time, on all machines.
- An index takes 48 bytes a chunk in place of 40.

## Wrong guesses

I expected the JDK's GMAC to be the obvious keyed choice, at nearly the CRC's speed. On JDK 17 it was at best twice as fast as SHA-256, and slower in a new JVM. And I had counted only the reading:
once the tags' cost at `adopt` is counted at all four sites, the keyed check saves hardly any CPU. It moves it to before the submit.
