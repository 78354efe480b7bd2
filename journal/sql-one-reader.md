# Who parses a table's CSV?

DuckDB parsed CSV, and a second, simpler scan tried to notice what it had let through. Eight wrong answers or false refusals came from that, or from DuckDB's lenient casts.
All sites misread alike, so the wrong answers had receipts. Among them: [an extra field](bugs/extra-field-shifts-a-row.md), [an open quote](bugs/cr-file-loses-rows-after-open-quote.md) and [a job's quotes](bugs/quotes-in-job-parts-swallow-rows.md).

## The parser

| Option | Verdict |
|---|---|
| More checks beside DuckDB's reader | Two rounds did this, and each check was another parser that could disagree |
| A library, such as Commons CSV | Not built. A job's jar carries no libraries. A split also needs each row's place in bytes and a bound on its length, and the search for a delimiter must go on after a malformed row |
| One small parser, `CsvParser`, whose rows reach DuckDB in one canonical form | Chosen. Commons CSV is the judge in `RandomTablesTest` instead |

`quorate try` of one aggregate over a million rows of seven columns, timed alternately on a machine with a load of about 90, took 25.2, 22.7 and 28.8 s at commit a76fefc3,
and 22.7, 23.7 and 26.4 s with the new parser. All answers were equal. That noise would hide a small cost.

A malformed row among a file's first now fails the search for its columns, so the query is refused and its ID stays free.

## A job's parts

The three lines `"Hello`, `and`, `world"` are one value if a query wrote them, and three if a job that lists words did. No rule on bytes can tell which.

| Option | Verdict |
|---|---|
| A mark in a query's parts | It changes results that users already read |
| An option for quoting | The default would still be wrong for somebody |
| Asking the register which job a dataset came from | Chosen. The answer becomes a field of `TableSource`, and so of the plan. It must outlive the dataset's removal, or a repeat would be another query |

That settles only a query's result, since another job can write anything. A result that went through `get` and `dataset put` has no known writer either.
Such a part is refused where both readings fit the table, with two conventions that the guide states: a quote between tabs is text, and a single line
with commas that is quoted just as a query would quote it is CSV. So a job that writes commas and means `""` as two characters is still read as having written an empty text.
Refusing that would stop every query on a fetched result that has an empty text.
