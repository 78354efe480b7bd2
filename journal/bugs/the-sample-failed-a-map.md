# The slices' sample failed a correct map

## How it showed

A `SplitMapper` that read blocks of 4 KiB, each starting with its length, was right for every split of its job. With little memory for the task, its map ran out of memory.

The review of commit 4742309 reported it.

## The cause

To find the bounds of slices, the kernel called the mapper at offsets that no split has. It read a length from the middle of a block.

## The fix

A `SplitMapper` is not sampled for slices. Catching the error would not do: such a mapper may as well hang, or end its JVM.

## The test

`SlicingTest.aMapperOfSplitsIsCalledForNoSplitButItsOwn`.

## What it costs

Hadoop and streaming maps cut their segments into equal parts, as maps of compressed files do. Their reduces may then spill if the input is sorted, or has tens of thousands of maps.
