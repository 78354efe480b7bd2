# Finding nondeterminism before the sites do

## The problem

A job that writes the time costs a whole run at every site, and ends as "nondeterministic" with no hint of which record was at
fault, since the sites exchange only digests. The author needs the record, on a laptop, in seconds. No option below was timed.

## Choices

**One JVM, with a new class loader for each run.** A JVM for each run would isolate more, but a unit test would lose its debugger, and
fresh JVMs hand out identity hashes from the same seeds, so the very thing that is looked for might repeat. The price is that the
locale and the time zone are changed for the whole JVM while a trial runs.

**One change for each run.** Changing everything at once would take two runs instead of seven, but could not say why they differ. With
one at a time, the message names what to look for.

**The clock is shifted by rewriting calls.** Runs that follow each other within seconds see the same date, so a job that prints it
passes, and then fails on the night that it runs across midnight. A JVM's clock cannot be set, and preloading a library that fakes it
needs a new process and a native package. So the job's classes are copied with their calls of `currentTimeMillis`, `new Date()`,
`Calendar.getInstance` and `java.time`'s `now` and `Clock` moved 400 days on. A script cannot be rewritten. It gets a later second,
and a time zone in which the date is another; one that prints only the year is not caught.

**`Set.of` and `Map.of` are reversed in the same way.** Their order is drawn once in each JVM, so it looked steady in a trial and
would differ between sites. A JVM for one more run would draw again, but a set of two would keep its order half of the time, and the run's
records would have to cross a process boundary. Rewriting the calls always changes the order. It misses a set that is made through a method
reference such as `Set::copyOf`, and the hash codes of the JDK's own enums.

**Tasks are compared by the kernel's own digests**, so a trial disagrees exactly when sites would. The records are decoded only for the
first task that differs, by giving its pieces to a reducer that lists them.

Reversing a map's emissions can only expose a partitioner that keeps state, since the kernel sorts. Reversing the order of the tasks
finds more: static state, which is the same on every plain rerun, and so might be the same at two sites as well.
