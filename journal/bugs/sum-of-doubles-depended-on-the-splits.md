# A sum of doubles depended on the splits

## How it showed

Another `--split-size` changed the last digits of a sum, against the promise that splits change no answer. The guide admitted it, and a model that read the journal listed it.

## The cause

Each split's sum was rounded before the sums were added.

## The fix

[Doubles are added as whole numbers](../adding-doubles.md).

## The test

`DoubleSumsTest.itIsTheExactSumWhateverTheSplits`, against Java's `BigDecimal`.

## What it costs

Sums and means of doubles can differ in their last digits from earlier releases'. The adding itself takes up to 2.3 times as long.
