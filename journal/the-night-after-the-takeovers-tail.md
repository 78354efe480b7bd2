# The night after the takeover's tail

## The questions, written before the run

On 4 x 24 workers the night with a site lost [took 163 and 176 s](a-takeover-without-a-tail.md). Those heads had a quarter of the full night's maps, and each worker a quarter of its peers.
Is the night on 4 x 100 within 1.4 times its limit, whichever statement is cut? Does it read its input at most 1.1 times, and does no standby start without a fault?
What do slow, corrupting and dying machines add at that size? Does input in compressed frames halve the night? Only capped disks and heads with 90,000 maps can say.
