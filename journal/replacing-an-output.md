# Replacing an output under running reducers

Status: Superseded by [spark-stages](spark-stages.md). A reduce still reads exactly one attempt of each task, but audits and the stored tables of segments are deleted. The code is in the history, at `d44eaab`.

## The problem

Reducers start on map output that is not yet voted. When a map loses its vote, or a stored segment is damaged, its output must be
replaced without stopping them. Afterwards only the reducers whose own segment changed should run again: a flipped bit spoils one
segment of 4,000. And every reduce attempt must say truthfully what it read, or a site could vote on input that it never saw.

## Which output a reducer reads

| Option | Evidence | |
|---|---|---|
| Unregister the map with Spark's map-output tracker | Prototype: crashed the scheduler, served revoked output, mixed versions | no |
| A patch shuffle for each replacement | Prototype: worked. Not built here: see [site-engine.md](site-engine.md) | no |
| **Editions** | Below | yes |

Nothing is ever overwritten. Each bundle writes a file under a name that is never used again. An edition lists, for every task
of a round, the one file whose attempt counts. A reducer is given an edition when it starts and can read nothing else: a block's
checksums are seeded with its file's name and its partition. So `consumed` is simply the edition's lineage, and needs no
reconstruction. A replacement makes a new edition for later reducers. Running ones finish on the old, whose files stay until the
job is closed. An output that is lost with its machine is replaced in the same way and reported like any attempt, so nothing is
recomputed silently, and the engine's idea of the current output cannot differ from what reducers read.

Replacements are bundled like other tasks. Replacing 900 of 90,000 small maps took 0.06 s, and left 374 files in all for a reducer
to read from (two executors of four cores, on a busy host). Maps that take seconds each get a file each, as they did the first time.

## Which reducers run again

| Option | Cost at the target |
|---|---|
| All of them | A whole round for one bit |
| The driver keeps every segment's digest | 11.5 GB |
| Each reducer fetches its segments' digests again and compares | As many reads as the shuffle itself |
| **The replacing attempt compares its table of digests with its predecessor's** | One read of 48 KB, and 500 bytes in the driver |

These are sums, not measurements. Each attempt stores its table in its shuffle file. If the new task digest equals the old, nothing
is read. If the old table is damaged or its machine is gone, every partition counts as changed. The driver keeps a list of changes,
and each reduce output remembers how long that list was; a map that was spoiled and then mended counts as unchanged.

The table has only eight bytes of each digest, and the machine that compares could be a bad one. Either could spare a reducer
wrongly. That reducer's digest then loses its vote and it is run again, so the table can cost time but not an answer.

In the run above, ten of the 900 replacements were given a flipped bit. Asked for all 4,000 reduces again, the engine ran 10 and
repeated 3,990, in 0.2 s. A property test drives the planner through random spoiling, kills, silences and damage, and demands that
a coordinator which redoes whatever differs is finished in one pass a round.

## Whom to blame for a damaged segment

A reducer that sees a bad checksum cannot tell the holder's disk from the network or from its own memory. Fetching twice does not
help: a bad core repeats itself. So the holder audits the block. If it fails there, only one machine ever touched those bytes,
and it is named. If it is sound, the reducer moves to another machine and nobody is blamed; after three such audits the output is
made again anyway, since something keeps it from its readers. A file that is missing or cut short is replaced without blame.

The kernel's pieces check themselves, but cannot show that a whole segment is missing. Spark's index of offsets has no checksum,
and one flipped bit there can make a block empty. So no block is empty: each ends with a checksum of all its framing. Tests flip
every bit of a block's framing, and a bit in every byte of a live index.

## Under load

For 55 s, three clients submitted 256 MB jobs in the lab while a script flipped 124 random bits in the live shuffle and index files of
both active sites, deleted 11 such files, killed three executors and paused three for 8 s. All 36 jobs committed the fault-free digest,
with no dispute and no task at a standby. The engines replaced 79 outputs. The slowest job took 10.7 s, on a busy host.
