# Why did a takeover read its input again?

Date: 2027-01-10

## The questions, each written before its run

The samples of the last full-size run show which machines read, and when, but not what fills a worker's core in its reduces and in a takeover's maps. One host has neither the tunnel nor a compiler that shares its only core.
Four sites of 12 such workers have. What does a profile of a worker and of a head show, in the first night of new executors and in a later one?

With the mends together, on new executors and with a whole stripe lost: how long do a site's own reduces and a takeover take, and which moment of a loss is the worst?
Twelve workers have too few slow machines, and too few helpers for one. Four sites of 24 have two late holders at a time.
