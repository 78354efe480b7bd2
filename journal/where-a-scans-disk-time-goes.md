# Where does a scan's disk time go?

## The questions, written before the run

In the [last full-size nights](the-night-after-the-takeovers-tail.md) the disks read 1.05 to 1.17 times the input, and a scan took about that many times its limit. So the waits for the driver may be hidden, and the loss be bytes that are read twice.
Who reads them: a wrong guess of the next batch, a batch that is cut short, a DataNode's stream that runs ahead, or a machine that is short of memory? Does a starved head make them more?
One host has no capped disk and no machine of 4 GiB. Four sites of 20 such workers give four scans a night, two with a starved head.
