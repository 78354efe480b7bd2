# A prepared night and its audit had different result digests

## How it showed

The outside check found that a prepared night and its audit with `--no-reuse` were cut into parts at different places. Its rule and the documents were then loosened, which mended nothing.
A model that followed up suspected wrong answers showed the bug again.

## The cause

`prepare` fixes the stripes' starts from the first files that arrive, and the night is bound with them. An audit ignored that layout, and sampled the whole night.

## The fix

An audit looks in the register for the job that it computes again: the same dataset and program, in a layout that its options allow. It takes that job's specification, with the salt of its folders.
It prefers the latest job that took a kept layout. If there is no earlier job, it takes the kept layout, as the night will. It still computes every map. The checker's rule is as strict as it was.

Taking only the kept layout would have been a smaller change. It was rejected because sites forget layouts, so a later audit would still have differed.

A binding does not say whether its layout was kept or chosen by options, so the audit goes by the stripes' starts and the assignment of sites, which no option sets.
One case has neither: a night of one stripe that was submitted with other sites than it was prepared for. Its audit matches only while the layout is kept, or with the same `--partitions`.

## The test

Three tests of audits in `KeptLayoutsTest`. `PreparedIT` compares the digests on real processes, and `DoctoredDrillsTest.anAuditThatCutsItsPartsElsewhere` holds the checker to its rule.

## What it costs

A submission with `--no-reuse` lists all bindings of jobs, as `quorate jobs` does. Other submissions are unchanged.
