# The Java client could not fetch a folder with an accent in the C locale

## How it showed

A model that checked clients' requests against the promises called `Client.get` without a locale, as under cron. The result had a folder `rejected/zürich.csv`, and the call threw `InvalidPathException`.

## The cause

In the C locale, Java makes no path of a name outside ASCII. Only the `quorate` script sets a locale.

## The fix

Such a name is turned into a path through a URI, from which Java takes the bytes as they are. They are those of UTF-8. Fetching and verifying compare paths, and no longer their names as text.
A clear refusal would have let any bank keep all statements from such a program, by its choice of a file's name.

## The test

`CLocaleTest.aFolderWithANameOutsideAsciiIsFetchedAndVerified`.

## What it costs

Nothing.
