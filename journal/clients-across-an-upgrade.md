# Clients that are ahead of the sites, or behind them

[The first checks](calling-a-change-off.md#the-check-from-outside) of an upgrade left two faults, both between a client of one release and sites of the other.

## A job that needs a newer API

A client ships its own release's settlement, and a site links that against its own release's `api`. Two sites of level 9 agreed that a class was missing, so the job failed and its ID was spent.
The settlement used three new things: `Partitioner.Seeded`, `Parameters.seed` and `LineScanner.nextDropped`. Had it linked, a large one would still have failed, since the former `allowOnly` takes the seed for a misspelt parameter.

| Option | Verdict |
|---|---|
| Tell operators to upgrade clients last | It was the state before. Nobody can order forty banks and every job's author |
| The request names the API's level, and sites refuse it | Sites of level 9 do refuse an unknown field, but say that the request is not signed. And the client must still find out which level a jar needs |
| Ship the API with each job | A site takes that package only from itself, since the kernel and the job share its types |
| Ship the former release's jar until the level rises | A built jar in the sources, and a bug that was mended would come back for a night |
| Use the new API inside `catch (LinkageError)` | Our first plan. But the engine runs a job that goes on after an `Error` in child JVMs, and so do the former sites |
| **Read the jar's classes at the client, and keep the built-in jobs to the former API** | Built |

`Seeded` became an annotation, which a JVM ignores if it is missing, and the seed is read by a constant's name. `nextDropped` went back into the job, as a loop over `matches`. That loop was not timed by itself.
The price is that a built-in job gets a new method of the API one release later than other jobs. Until level 10 is in force a night has no seed, as it had none before.

The classes are read only while fewer than f+1 sites have shown the newest level, so a federation that is not being upgraded pays nothing.

Against four sites of 15fe071f, this release's client delivered, closed, prepared, adopted and settled a night in 100 partitions, and reused its maps. The statements and a streaming job ran too.
A jar that calls `Plan.takesSeed` was refused with that name, and its ID stayed free.

## A delivery by a client of level 9

Such a client does not ask whether a plan is bound. Sites refused it once they knew level 10 to be in force. That had two faults.

- A site that lagged knew of neither the level nor the plan, and signed. With the liar and one site that had signed before the rise, the file was acknowledged, and the next epoch had one site's word on it.
- Every bank had to be upgraded before the last site was, though the guide said the opposite.

| Option | Verdict |
|---|---|
| Refuse such clients as soon as a site has the new release | Banks would stop at the second site's upgrade |
| Let a plan wait for the leaver's word | A site that is gone or hostile must be removable |
| Let signatures expire | The former client checks no time, and silence proves nothing |
| **Each site asks n-f sites in the client's place, between storing and signing** | Built. It costs such a client one round trip between the sites for each file |

The former client never shows a site who else has signed. So while any plan is bound it gets no signature, where a newer client may get by with the sites that stay.
`plan.pml` with `FORMER_CLIENT` is safe in 3,002,337 states. It loses the file if a site goes by its own knowledge, which was the former rule, or asks before it has the file.

## The runs

Each is `lab check --changes --upgrade-from`, with two clients, on four cores that also compiled and ran tests. Seeds 1 and 2 are [in the earlier entry](calling-a-change-off.md#the-check-from-outside).

| Seed | From | What happened |
|---|---|---|
| 3 | e940d695 | Stopped after 8 minutes. We had taken that commit for level 9, but it speaks an early level 10 that was never sealed. Its last site met a removal with a later field, and rightly called itself behind. Settlements failed on the API, as expected |
| 4 | 15fe071f | 1,716 s, 137 jobs, 746 calls, 143 lies. All 14 deliveries during the upgrade went through. **`COMPLETES` was broken once:** a `put` exited with 4 after 65 of its 180 s, since five sites' engines were still starting in a new epoch. It also printed a stack trace, from the thread that explains a wait |
| 5 | 15fe071f | **Clean**, with a93c1227: 2,048 s, 143 jobs, 783 calls, 229 downloads, 162 lies. Fifteen verdicts held. `TRAFFIC`, `QUEUE` and `AUTHORISED` are not tested by this drill. Its last nine minutes ran on eight other cores, which it shared |

The changelog had named edc5fd4f, which sealed level 9, as the first commit from which upgrades roll. It does not compile. The later runs start from 15fe071f, five minutes younger.

A command now starts over while a site's engine starts, as it did while a site catches up. Engines usually outlive a change. The lab's did not, since it numbers its machines anew, and one took 35 s to start.

## Not done

- All sites start anew at once in a new epoch, and a command that reaches none for 15 s exits with 4. Seven sites on four cores were silent for 12 s, so the clean run was close to that.
  If the last f+1 sites kept answering "catching up" until another is back, no command would meet silence. It was not built: the lab starts all sites together, and no call in these runs failed that way.
- The Java client does not start over by itself while sites start. `QuorateException.meetsNewEpoch` tells its caller to.
- No query of this release has run on sites of level 9. `BuiltInJobsLevelTest` shows only that its jar links there.
