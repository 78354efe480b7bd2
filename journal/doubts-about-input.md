# Doubts about SQL and input that led to no change

## They did not hold

| Doubt | Evidence |
|---|---|
| `12.000` is 12 as `HUGEINT`, and `1e+400` is infinity | Both are refused: `DeclaredTypesTest` |
| `Δ` and `δ` become one column in CSV or JSON | `UnusualTablesTest.namesThatDifferInTheCaseOfAGreekLetterStayTwoColumns` passed without a change |
| Appended UTF-16 passes in streaming and Hadoop jobs | [Mended before](bugs/utf16-appended-passed-in-streaming.md) |
| After `prune`, a query's repeat runs a new schema job | `prune` [keeps those outputs](bugs/query-repeat-refused-after-prune.md). Only `output rm` of the schema job causes a new one |

## No rule can decide them

| Doubt | Why |
|---|---|
| UTF-16 without a mark or a line's end passes | `上海` is the ASCII text `\nNwm`. Likewise, bytes of an unknown format among text are also lines |
| A false `regroupable()` changes the answer | Whether code keeps state that matters cannot be decided. The default is not to regroup |
| A repeat after an upgrade returns the former jar's result | An ID must return its committed result, and never a second one. The client warns, and names the jar |
| A tar, a PDF or a damaged gzip stops the night under `max.rejected=100%` | It is promised that damaged and binary files fail the job. Such a file may hold any number of payments, and has no lines that the report could count. A test that expected it to be passed over now expects the failure |

## They pull against each other

A storm of valid lines that was compressed twice [is refused beyond 16 GiB](bugs/a-file-that-expanded-without-end.md), while a file of 10 MB that was compressed once may hold up a map with 300 GB (`InputFormatsTest.noMapReadsAllOfAFileThatExpandsAThousandfold`).
Giving each layer its own ratio would read any storm, and let a file of some hundred bytes yield 512 GiB. A lower ratio would refuse valid files that were compressed once: a repeated line gets 11,000.
Stopping a map once most lines are rejected would not help, since a bank can repeat a valid one.
