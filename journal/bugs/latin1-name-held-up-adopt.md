# A name in Latin-1 held up adopt

## How it showed

One delivered file was called `Z\xfcrich.csv`. Every site listed it and then called it missing, so `adopt` exited 4 however often it was repeated. A model that tested the clients from outside found it.

## The cause

A local store's listing turned the name into text with U+FFFD, under which no file exists. The client takes a missing file for trouble that may pass.

## The fix

`LocalListing` treats a file or folder whose name does not survive decoding as it treats a broken link: a delivery with one is refused with its path, and `adopt` exits 2.

## The test

`StoreTest.aDeliveryWithANameThatIsNoTextIsRefusedAndHidesNoBoundFile`.

## What it costs

The file must be renamed before the night can be adopted, as it must for `put`.
