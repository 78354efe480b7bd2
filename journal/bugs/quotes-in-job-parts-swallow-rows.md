# Quotes in a job's parts swallowed rows

## How it showed

A word count wrote 9 rows, among them `"Hello` and `world"`. A query over them was certified with 2.

A model that tested SQL from outside found it.

## The cause

Every file was read as quoted CSV, though a job writes keys and values as they are.

## The fix

In a part with tabs, a quote is text. In a part with commas that no query is known to have written, a row is refused if it would also fit the table with its quotes as text, unless it is one line that is quoted just as a query would quote it. See [the decision](../sql-one-reader.md).

## The test

`JobPartsTest.quotesBetweenTabsAreText` and `quotesThatAJobMayHaveMeantAsTextAreRefused`.

## What it costs

Parts that quote every field, or that quote between tabs, need names that end in `.csv`, and `--no-header`.
