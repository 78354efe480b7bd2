# Bad machines on the night of a dark site

Date: 2027-01-10
Status: Stands. [Later changes](reading-one-machines-input-again.md) took the simulated night from 468 s to 391.
Problem: With a site dark, and at each other site slow machines, one that corrupts and one that dies, the night should take at most 1.25 times as long as with the dark site alone. Nobody had measured it.
Options: A tree of ranges; curve operations on other threads; spot checks during `prepare`; windows of pledges.
Result: The worst cost was the coordinator's: one machine that corrupts during `prepare` split every range. Windows cut that from 81 s of its core thread to 6.5.

## On real processes

`testing/bench/bad-nights machines --size 100M --workers 6`: three sites of six machines, whose tasks are delayed by 0.5 s, on four cores of a busy host. One run each, and every answer was right.
The floor is what the lost machines' share costs if the others take it evenly and at once. A site of six misses one far more than a site of 100 does.

| Beside the dark site, at each other site | Seconds | Ratio | Floor |
|---|---|---|---|
| Nothing | 37.6 | | |
| A machine at a third of its speed | 42.2 | 1.12 | 1.13 |
| One that corrupts every task | 43.7 | 1.16 | 1.20 |
| One that is killed in the reduces | 39.8 | 1.06 | 1.20 |
| All three | 72.2 | 1.92 | 1.80 |

So no time limit or pause stands out. A ratio can be under its floor since the lab was still warming up. It flatters the night in one way: a takeover's maps are delayed like a scan's.

`bad-nights restarts` kills a survivor's coordinator or engine in a prepared night of 2.1 GiB, 30 s after it was prepared. With the dark site alone that took 6.8 s. With the coordinator's restart it took 11.3 s, and every map was still reused.
With the engine's it took 8.9 s: the other two sites took its stripes over, and had ended before it was back. These are single runs on four cores.
On 32 cores and 16 GiB, the coordinator's restart added 3.6 s to 4.8, and in the release 3.2 s to 4.3. The engine's night ended a second after the kill, sooner than the dark one, so it shows nothing. The case `machines` did not get to its faults within that turn's 300 s.

## In the simulation, at 60 TB

`testing/scripts/simulate-night "4 sites" "dark at"`. Its clock does not count the coordinator's processor time, which the last column gives. Its engine makes no second attempts, and has no early copies, so a machine's death restarts every reduce.

| Beside the dark site | Seconds | Ratio | Curve operations at one site | Its core thread, s |
|---|---|---|---|---|
| From files: nothing | 349 | | 1,776 | 6 |
| A machine corrupts | 364 | 1.04 | 351,000 | 56 |
| A machine dies as the reduces end | 390 | 1.12 | 1,870 | 6 |
| Both, and slow machines | 468 | **1.34** | 328,000 | 53 |
| Prepared: nothing | 57 | | 1,916 | 3.4 |
| A machine has spoiled its prepared maps, before | 83 | | 543,000 | 81 |
| The same, with windows | 83 | | 19,813 | 6.5 |

From files those 56 s are spread over a scan of 240. In a prepared night they all lie between the binding and the first good reduce.

## Why every range was split

A range has 352 maps, and a site of 250 machines has each machine in most ranges. Prepared maps are reported at once, so all ranges were pledged before the first dispute had named the machine.

| Option | Verdict |
|---|---|
| A tree of ranges | Each level gives a liar a guess, so the proofs would change |
| Curve operations on other threads | A third of the time and all of the traffic would stay |
| Run a sample of each machine's prepared maps again | It would find the machine hours earlier, but is a second kind of vote, with its own blame |
| **Pledge reused ranges in growing windows, and run a quarantined machine's maps again before they are pledged** | Chosen: `RangeScreen`. It only delays pledges, so no message or proof changes. A sound night took the same 57 s |

**A wrong step:** the windows first opened when a stripe was stuck, lest they stay shut. A tie-break of one large map takes longer than that allowance, so 209,000 operations remained.
They need no such rule: the first open map is always in the window, and the job cannot end without it.

On a lab of four machines a site, with 8,748 prepared maps of which one machine had spoiled a quarter, 132 were disputed. The result was right.

## What remains

- From files, the goal is missed in simulation: 1.34. The death costs most, by a model that is too gloomy about it.
- The reduces that began on spoiled maps run again, so a prepared night pays a tie-break, the machine's maps and its reduces twice.
- A spoiled record can make a reduce throw. That machine then runs the job in child JVMs, which are cold. On the lab it cost 6 s.
- **An engine's restart costs a scan** until the prepared outputs are on the disk, which is 20 s after the site falls idle, or two minutes. Spark ends an executor with its driver, and gives it 10 s.
  A worker of the full-size night holds about 1.7 GB, which its disk takes in 28 s, so writing them at that moment cannot mend it. The exchange would have to outlive its executor.
