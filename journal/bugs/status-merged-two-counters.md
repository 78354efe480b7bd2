# A status merged two counters

## How it showed

A model that followed up suspected wrong answers ran a job that counted 2 in `late fee`, and 200 in the same name with a line break for the space. `--json` and `status` showed only the 2.

## The cause

The client made the names printable before it put them into the status, so one total replaced the other.

## The fix

A status has the certified names. They are escaped only where they are printed, in the manner of JSON, which loses nothing. A JSON document is escaped as a whole, since Gson lets some characters pass that can rewrite a terminal.

## The test

`BeliefTest.countersKeepTheNamesThatWereCertified` and `TerminalTest.aNameThatCouldRewriteATerminalIsEscapedAndStaysWhole`.

## What it costs

A Java program that prints the names in `JobStatus.counters` must escape them itself, as it had to for `Client.counters`.
