# EBCDIC without digits passed for text

## How it showed

A word count of a table in EBCDIC with a long header committed one word of garbage. A model that checked a record of clients' requests against the promises found it.

## The cause

EBCDIC was known by 128 printable bytes with two digits in a row. A header, prose or a short file has none.

## The fix

A head is also EBCDIC if it would be one line, is no UTF-8, has one of EBCDIC's separators, and nine tenths of it are EBCDIC's letters, digits and usual punctuation.

## The test

`EbcdicTest`.

## What remains

By reasoning: EBCDIC with many packed numbers or another script than Latin is not named as that, and one line in an old encoding of Chinese or Japanese that keeps to those bytes would be refused.
