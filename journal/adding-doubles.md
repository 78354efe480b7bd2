# How are doubles added?

A query's sum of doubles [depended on the splits](bugs/sum-of-doubles-depended-on-the-splits.md). Each task sorted its values, added them, and passed on a rounded sum.

| Option | Verdict |
|---|---|
| One sorted sum for each group | Every row crosses the shuffle, and DuckDB holds them all: 3 million rows in 1,000 groups did not fit 150 MiB |
| Limbs in `HUGEINT` | Not built. The range of doubles needs about 27 sums |
| **`BIGNUM`, after scaling by a power of two** | Chosen. Three sums cover the range, and a fourth has infinities and NaN |

Values from 2^-148 to 2^700 share one sum, which is rounded once. With tinier or larger ones, up to three rounded sums are added in a fixed order.

The main sum alone, over 5 million rows in plain DuckDB with one thread, once each on a busy machine:

| Groups | Sorted | `BIGNUM` |
|---|---|---|
| 1,000 | 1.1 s | 2.7 s, also with 150 MiB |
| 2.5 million | 7.5 s | 7.1 s |

With 150 MiB, both passed with a million groups and failed with 2.5 million. The rule that kept two sums of one query from being split is gone.

All sites would share an error of `BIGNUM`. Its sums of 4 million signed values equalled those of `HUGEINT` in 700,000 groups, and so they did under `ROLLUP`, `DISTINCT` and a window.
