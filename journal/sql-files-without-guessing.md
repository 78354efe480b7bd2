# How much may SQL guess about a file?

About 80 hand-made CSV and JSON files showed that the first readers misread many without an error. All sites misread alike, so the wrong answer had a receipt.
`x;1,50` was cut at its comma, `0123,5` was lost as a header, and `007` was a number only after the first 20,480 rows.

| Question | What failed, or was turned down | Chosen |
|---|---|---|
| Delimiter | DuckDB's sniffer, with errors ignored: after one bad quote it chose a delimiter that was not in the file | The one that cuts all first rows equally. Two are refused |
| Header | "Text above other types": `name,2025,2026` and `x,NA,5` each fool it | Every file but a job's part has one, unless columns are declared |
| `1,50`, `31/01/2027`, `N/A` | As text, `max` is wrong. Converting needs a locale. Refusing the table stops queries that never read the column | Only a query that reads the column fails |
| JSON's numbers | Quoting those after one key missed escaped keys and nested values | All are quoted, on a line whose wanted member may hold a fraction |
| A first row of words above words | Taking it for the header, as DuckDB and pandas do, lost `DE,Germany`. The same first row in two files proves nothing: daily copies of a table have that. An option for every such table would burden each join with a list of accounts | It is a header if the query or `--columns` uses its names, data with `--no-header`, and else refused |
| `1.200`, `1E5` | Judging by the delimiter: some German spreadsheets save with commas | Unclear, unless another value of the column shows a decimal point. Programs write an exponent with a sign or after a point |
| `->>` | DuckDB's own gives a double's digits | The reader's rule for numbers, written once |
| Parquet's sparse copy | "A hole is no valid page" was a wrong guess: a page that runs into one reads zeros | Each column is copied up to the next |

Empty rows and second headers can be told only from all fields, so unread ones are parsed too, which [one parser of our own](sql-one-reader.md) now does. With DuckDB doing it, a trial on 3 million rows of seven columns took 14.7 s of CPU
against 13.2 s, in one run each on a busy machine.
