# `refill` called a damaged correction intact

## How it showed

It was found by a model that tested the clients from outside. A correction's base was removed, and a bit of an inherited file flipped. `dataset refill` exited 0 and mended nothing.

## The cause

The survey of a base's root always went by stamps, which rot does not change.

## The fix

Unless the request says `only_new_files`, the site reads the bound bytes of every inherited file before it signs. Only a correction that is not yet bound asks for the short way.
A store's refusal to read a damaged file of the base is reported as the base's, so that the refill sends those files.

## The test

`SiteFilesTest.aCorrectionIsSignedForOnceTheBoundBytesOfItsBaseAreRead`.

## What it costs, and what remains

A refill reads a base once more for each of its corrections. A repeated `derive` reads all files, as a repeated `adopt` does.
