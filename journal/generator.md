# A generator that knows the answer

## The problem

A voted result is only as good as the job that was voted on: a bug in the settlement job is the same at every site. So the
tests need the right answer from somewhere else, for inputs of up to hundreds of gigabytes. Each bank sends its own files, so a
payment's two reports must be far apart, and one day each machine has to write its share alone.

## Options

| Option | Why not, or why |
|---|---|
| Write random lines, then settle them with a second, simple program | Needs a sort or a table as large as the input. Kept for small nights, in the generator's own test |
| Draw payments in order, and append each report to its bank's file | One thread, or a shuffle; both banks' files have the same order, which flatters a sort |
| Make each payment a pure function of (seed, set, number), and choose its fate first | Chosen |

Only the last was built. A payment's fate is one of sixteen rows in a table (`Fate`): the outcome, and what each bank writes in
its two slots. The answer adds up fates, and never makes or parses a line. A bank's slots are laid out set after set, and its
files hold stretches of a keyed permutation of them, so any file can be written alone, in constant memory. A payment's uetr
embeds a bijection of its number, so two payments of a set cannot collide, however large the night.

The table could itself misread the rules. So the test has a literal reading of them, with a regular expression and
`BigInteger`, which must give the worked example, and then the generator's answer on every kind of night from 1 byte to 8 MB.

## Figures

16 GiB into a stream that discards it, on a shared 32-core machine, with a heap of 512 MB:

| Night | Lines, s | Answer, s | Sets | Size, of that asked |
|---|---|---|---|---|
| ordinary (a cold JVM) | 1.7 | 1.1 | 46,800 | 99.2% |
| quarter-end | 1.5 | 0.2 | 46,769 | 99.2% |
| storm | 1.5 | 0.2 | 46,785 | 99.2% |
| dirty | 1.7 | 0.2 | 46,800 | 99.1% |

That is about 3 core-seconds a gigabyte, so the disk sets the pace.

## Choices that a reader may trip over

- The storm's line is in every file, also in other banks'. That is the one exception to "each bank sends its own files".
- The largest set starts with 48 payments near 10^18, all one way, so that even a night of 1 MB has a sum beyond 64 bits.
- A broken line is made from a cancellation of a real payment. A parser that accepts it spoils a set's totals as well as the count.
- Lines of 65,536 and 65,537 bytes come once in 200 MB. One line in twenty of that length would have been the whole night.
