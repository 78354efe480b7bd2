# Where fifty machines lose their time

Date: 2027-01-08

## The questions for real machines

1. Four sites of 50 machines took 49 s with the release, and mapped at 58 MB/s a core where one host does the whole job at 260. One host cannot show why: its executors share
   a page cache, and nothing there grows with the square of the machines. Where does the time go, and what is left of that after votes on ranges, one scan and shared files?
2. Do the reduces of machines with 8 cores reach 80% of a capped disk's speed, with blocks of the target's size? One host has no disk that can be capped.
