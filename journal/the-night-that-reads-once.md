# The night that reads its input once

## The questions, written before the run

On 4 x 20 workers a scan [now reads 1.016 times its input](where-a-scans-disk-time-goes.md), whatever its head does. Those heads had a fifth of the full night's maps.
Is the night on 4 x 100 within 1.4 times its limit, whichever statement is cut, and does no standby start without a fault? Do bad machines [cost less](reading-one-machines-input-again.md) than they did?
What does a quarter-end cost? Only capped disks, a hundred peers and heads with 90,000 maps can say.
