# A small job passed its traffic floor while many messages were lost

## How it showed

`scripts/simulate --full 901110` sent 475,489 bytes for a floor of 461,666. The result was right. A tester found it, in the long run of the simulation.

## The cause

Between 34% and 60% of the register's messages are lost in that seed, so the outcome takes six rounds. Each time that a site tells a peer where it stands, it repeats its polka: 446 messages of 630 bytes.

## Why it is open

A site could leave the polka out for a peer that has shown one as recent. That was not tried. It changes how the register recovers, which every answer rests on, and it would save kilobytes.

## The test

`TrafficScenarioTest.aSmallJobKeepsToTheFloorWhileManyMessagesAreLost` is expected to fail.
