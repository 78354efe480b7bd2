# A busy disk could silence an executor

## How it showed

In a full build, two tests of `SecurityIT` missed one of an idle site's two executors, which the test before them had seen. The engine's log was lost with the build's machine.
[Sound executors had fallen silent before](../paused-machines.md), and nobody knew why.

## The cause

That this was the cause there is **not proven**. But it is one that we could show. A JVM keeps its counters in a mapped file under `/tmp/hsperfdata_*`, and writes them during each collection.
If that disk takes no writes, every thread stands still. A JVM that allocates and looks at the clock had these longest gaps, with its `/tmp` frozen for 5 s by `fsfreeze`:

| Option | Longest gap |
|---|---|
| Default | 4,953 ms |
| `-XX:-UsePerfData` | 30 ms |

The driver gives an executor up after 8 s. Coordinators of a release, clients and child JVMs had the option, but executors and engines did not, though their heartbeats take care never to wait for a disk.

## The fix

Executors and engines get the option, and so does a coordinator that runs from a checkout. An operator's own options come later, and can take it back.

`SecurityIT` now counts the ports at every use, and prints the engine's log if one is missing. We had also let its lab bear 120 s of silence. A model that reviewed the change found that an attack which silences an executor would then pass, so that is undone.

## The test

`ClusterAnswersIT.noEngineOrExecutorKeepsItsCountersOnADisk`.

## What it costs

`jps` and `jstat` do not see these processes. `jcmd PID` does.
