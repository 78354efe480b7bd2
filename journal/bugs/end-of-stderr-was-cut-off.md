# The end of a failed command's stderr was cut off

## How it showed

After 200 warnings, a Python mapper's exception was shown nowhere. A model that tested the connectors from outside found it.

## The cause

The task kept the last 4 KiB of stderr, and the coordinator only the first 4,000 characters of that text. The engine's cut at 16 KiB kept only the start too. A long Java trace lost its last cause alike.

## The fix

Both cuts take out the middle. A statement has the first 4,000 and the last 4,200 characters, so it can be twice as long as before. Texts on invalid input, on which sites vote, keep only their start.

## The test

`FailureTextsTest`.
