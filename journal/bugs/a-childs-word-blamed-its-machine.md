# A job's word could blame a machine, or make its disk count as full

## How it showed

A reduce that wrote a report of damaged input to its JVM's pipe had a sound machine blamed three times. With under 1 GiB free, a job that only said `No space left on device` made the disk count as full, which costs other jobs their data.
A child's `machine_at_fault`, its `damaged_input`, and its words for other errors of a disk were passed on too.

The known issues listed it from a model's reading of the code. The model that mended it showed it with the tests below.

## The cause

The executor checked whose outcome a child reported, but not what it claimed about the machine.

## The fix

Of a child's trouble only the words are kept, and nothing is decided by them.

- The executor looks at the disk every 10 ms while a child runs a task. Trouble counts as a full disk if it saw under 32 MiB free. One look at the end would miss a task that has deleted its spills.
- A report of damaged input makes the task run again in isolation, and the executor then checks each piece itself. Checking always would unpack every piece twice.
  Damage that it does not see still has the job's own output made again, but blames nobody.

## The tests

`ChildSandboxTest.noMachineIsBlamedForDamageThatOnlyAJobReports` and `aDiskCountsAsFullOnlyIfTheExecutorHasSeenItSo`, and `ChildServerTest.ofAChildsTroubleOnlyTheWordsArePassedOn`, failed before. `butOneIsForDamageThatAChildReallyFinds` is the other side.

## What it costs

A spill that is really damaged in a child, and a piece that is missing from a child's input, are retried but not charged to a machine. A quota that only a child meets is plain trouble. Real damage costs a child's reduce one more try.
