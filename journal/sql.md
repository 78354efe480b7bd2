# SQL: how is a query cut so that its receipt means something?

A vote cannot see a wrong plan, since every site runs the same one. So the work was less to make queries run than to make
sure that whatever runs is right, and gives the same bytes everywhere.

## The engine (figures of a prototype)

| Option | Result |
|---|---|
| Spark SQL's Catalyst | Needs private APIs. Six TPC-H queries at scale 10 on six busy cores: 127 s, tuned and unvoted |
| Calcite's own execution | 2.5 to 8 times slower |
| Calcite feeding DuckDB | 21 of 22 right |
| **DuckDB plans, and runs each fragment** | The same six, unvoted: 48 s as a chain, 21 s as a graph with broadcasts |

The version is 1.5.6, since 2.0.0.1 cannot show a plan over Parquet. It lies on the engine's classpath, and the job reaches it
through the API's class loader. Shipping it would send 85 MB to each site, and a JVM loads a native library for one loader only.
The price is 85 MB in each of the client's and the engine's folders.

## Where a schema comes from

| Option | Why not |
|---|---|
| Ask a site | One liar calls a number a text, and all sites agree on the wrong `max` |
| Ask f+1 coordinators | A new message, and a parser of users' files beside the signing key |
| Plan inside the job | Nothing could be refused before the ID is bound |
| **A job of its own** | Chosen. It needs no new protocol, and its ID follows from the table and the code, so it runs once |

That job also reads all of a CSV table once, to learn whether any quoted value holds a line break. No split can tell that from
its own bytes, and a guess would give wrong rows.

## The cut

A plan is a graph of fragments, and only `ChainLayout` and the job know of rounds. In a chain a scan can read no broadcast, so the
large side of every join is shuffled once, and handed on until its round. A graph of stages would remove both.

Rows travel as Parquet, sorted by every column. A test runs a join and two windows with 130 MiB and with 1 GiB, and gets the same
bytes from every task; with 70 MiB it runs out of memory. Sums of doubles are sorted within each task and across tasks. That
repeats, but depends on the splits; sending all rows to one sorted sum would not, and would not scale.

## Ties and sums must agree within a query

At first each operator broke ties by the columns that it read. That repeats, so all tests passed, but of the tied rows `EUR,900` and
`USD,100`, `arg_max(cur, day), arg_max(amt, day)` made `EUR,100`. The test now asks for DuckDB's answer under one of the table's orders.

| Option | Verdict |
|---|---|
| One order for each operator, and no inlining of `WITH` | Two subqueries, or a window above another, still disagree |
| Sort by all of a table's columns | Reads and exchanges columns that the query never names |
| A row's file and place | Every reader would have to number rows across splits, and the answer would change with the files |
| **Sort by the columns that the query reads anywhere** | Chosen. The plan is cut twice to learn them, and they travel up to the last operator that breaks a tie |

Likewise a sum of doubles took one step in one place and two in another, so `HAVING sum(x) IN (SELECT sum(x) ...)` lost 3 of 6 rows. Now it
takes two only if no other operator could add the same values. An exact accumulator would scale too, but DuckDB has none. Neither cost was measured.
That was wrong: [its whole numbers of any length serve](adding-doubles.md), and have replaced the sorted sums.

## Large queries

A large `ORDER BY` is cut into ranges, so that no one machine must hold the result. None of these was timed.

| Option | Verdict |
|---|---|
| The kernel's `partitionedByRange` | Only for a first round, and rows would need sort keys as bytes |
| Compare each row with the bounds in an expression | A second definition of the order, with its own NULLs, NaNs and directions |
| **Sort the bounds among the rows, and count them** | Chosen. It costs a round and two more sorts, and the last fragment runs twice, once for the sample |

With 200 MiB a task, an inner and a left join whose one key had 2.1 GB on one side gave DuckDB's answer. A `row_number` over the same key ran out of memory, also with 260 MiB, and passed with 400. A site repeats such a task with more.
A hot key is not spread over tasks, which would take statistics or a further round in every join.

## What went wrong

- **A window's `FILTER` was dropped**, and TPC-H, TPC-DS, a test of every function and 120 random queries all passed. The plan
  calls the field `filters`, and the cutter asked for `filter_expr`. Three of the next 600 or so random queries showed it. Listing
  fields to refuse was the wrong way round. Now a plan is refused if it has any field with a value that the cutter never read,
  unless that field is listed as incidental.
- **Plain DuckDB is no perfect reference.** Its `deliminator` makes `EXISTS (FROM y WHERE x.s = y.s AND x.d <> y.d)` true where
  `x.d` is NULL. It is off in the planner and in tasks, and random queries are compared with DuckDB without its optimiser. So each
  correlated subquery costs an exchange that DuckDB would often save.
- **`json_serialize_plan` fails after DuckDB's pruning of columns**, on 24 of TPC-DS's 103 texts, since it checks stale types.
  On a small case, turning on `statistics_propagation` or `build_side_probe_side` hid that. But the first would reason from the empty
  stand-in files, and the second adds kinds of join. The cutter now prunes for itself, by writing SQL from the result down.
- **DuckDB's CSV reader rounds `1.5` into a `BIGINT`.** So it only parses, into texts, and the types are checked by pattern.
- **With `parallel = false` it drops every row after an unclosed quote**, without an error. The rows are counted a second time.
  It also refuses a file with both LF and CRLF, so the copy that it reads has LF only.

## Results

| Against plain DuckDB | Result |
|---|---|
| TPC-H at scale 0.1 on four sites, with one dark, and a tenth of another's maps corrupted | 22 of 22 certified, and their CSV equal byte for byte |
| TPC-DS at scale 1, in Spark's wording, each cut in two ways and run without sites | 99 of 99 equal, with doubles to 11 digits. Query 78 finds no rows |
| Seeded random queries, in 1 to 5 partitions, after the mends above | Over 4,300 equal, none refused |

The usual test run has scale 0.01, at which 20 of TPC-DS's 103 texts find no rows, and 120 random queries. `-Dquorate.thorough=true` has more.
All of it ran on x86, so that other processors give the same bytes is only reasoned.

## Not done

Time was not worked on. With a load of 20 to 50 on the host, and two cores a site, a query on a table of two rows took 8.4 and 8.8 s,
and 10.9 s with its schema job. Another small one spent 3 s before its submission, and 2 to 3 s from the binding to its first map's end: each
process unpacks DuckDB (0.6 s), and each job starts child JVMs. Six TPC-H queries at scale 1 took 16 to 27 s. Nothing was compared with Spark.

Traffic between sites was 0.06 to 0.13% of the intermediate data for five of those. For query 1 it was 84 KB against 239 KB, since its
maps aggregate nearly everything. Folders are not pruned by a filter.
