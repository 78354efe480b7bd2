# The test of the limit on kept outputs failed now and then

## How it showed

`KeptMapsClusterTest.olderOutputsGiveWayAndTheirFilesGoOnceNoJobReadsThem` failed once in continuous integration: a preparation that should have met the limit did not.

## The cause

The test first fills the site with a file of 21 maps, and the limit is reached after 20. A preparation starts no map after that, and keeps a file only if all its maps have run.
So the test needed the last map to start before the one before it had ended. The engine did as it should.

## The fix

The file has 20 maps. Nineteen stay under the limit and twenty pass it, in any order. The test now also asserts that all 20 are kept.

## The test

That test. A second reader ran it 60 times with each size: the old one failed 4 times, and the new one never.

## What it costs

Nothing.
