# The simulation never refilled the dataset that it prunes

Seed 19 of `SeededRunTest.everyPromiseHoldsWhileADatasetIsPruned` failed with "a site that has its input never calls itself ready".

The sites were right. A job had won the race against the pruning, so the dataset `old` stayed. Three sites then lost their stores, and the two of them that lived on said that they needed `old`.
Before that check, a run delivers the workload's datasets to each site that is not ready. `old` was missing from that list, so those sites did not have their input.

It is on the list now. The seeds, faults, limits and checks are the same, and all 150 seeds pass. A site must now also become ready once it gets `old` again.
