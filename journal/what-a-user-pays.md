# Counting all that a user pays

Date: 2027-01-05
Status: Stands.
Problem: Our published time and CPU left out the hashing of the input, and our peers were weaker than an expert would make them.
Options: Keep timing from submit; time from files on disk; report both. Keep the peers; give them the job's parser and a packed shuffle.
Result: Both times are reported. Against the strongest peer Quorate is slower, not faster: 1.35 times its time and 3.1 times its CPU.

## How we knew

A measurement from outside ran `dataset adopt` and the job one after the other, as a user does. Hashing added 55% to the CPU. A peer starts from the
files, so "0.41 of Spark's time" had compared a part of our work with all of theirs.

## What changed

- Every contest also adopts the files under a new name, which no site has hashed, and adds that time and the CPU of all four sites.
  The time from submit stays, because the files usually arrive hours before the close, and a takeover does not hash again.
- The SQL peer parsed with a regular expression. With the job's own parser it went from about 80 s to 21 s.
- A new peer packs records into byte blocks and shuffles those, with the job's parser and reducers. It cannot spill, and checks nothing.

## The figures

The runtime of `e646862`, in the standard setting; medians of three warm runs ([reference.txt](../testing/bench/results/reference.txt)).

| | Seconds | Core-seconds a GB |
|---|---|---|
| Quorate at all sites, from submit | 8.87 | 7.26 |
| Quorate at all sites, from files on disk | 11.6 | 11.0 |
| Spark with packed blocks, one site | 8.61 | 3.55 |
| Spark RDD | 20.0 | 8.66 |
| Spark SQL | 21.3 | 9.28 |
| Hadoop | 28.3 | 12.2 |

One of our two replicas costs about what the packed peer does. The rest is the price of the promises: a second replica, and a hash of the input at four sites.

## Wrong guesses

We had believed that our kernel made voting free. It is faster than Spark as most people write it, and that was all that we had measured.

We had also trusted every run with a dark site whose cut came before the job's end. In three of six runs of one sitting no standby had worked. Most likely the victim
had proposed the outcome, with its statement in it, just before the cut. The benchmark now sets such a run apart and makes it again.

## Left

The peers get only clean nights, since they treat carriage returns otherwise than the job does. The packed peer has not run at quarter-end.
