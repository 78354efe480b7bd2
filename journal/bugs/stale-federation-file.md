# A stale federation file looked like faulty sites

A tester found both of these on running processes.

## A client that had been admitted later

A client with the file from before another client's admission exited 5 on that client's jobs, and said that more than f sites were faulty. The receipt holds the
submitter's signature, or the canceller's, and the file had no key for it. Every rejection of a decided outcome was put down to the sites.

The client now looks for the name first. It exits 4, and says to get the current file. The first version exited 2, and a tester showed that a `cancel` had then taken effect. It still returns no result whose receipt it cannot check.
The test is `BeliefTest.aClientThatWasAdmittedLaterIsNoSignOfFaultySites`. It costs nothing.
A file from before a site's key was replaced was [mended later](file-from-before-a-new-key.md).

## A repeated `replace-key`

The repeat retired the site's present key, which was the new one, and then refused it as retired. Every command is meant to be safe to repeat.

If the site has these keys already, and has retired others, the command now changes nothing and warns of that. A site's first keys are still refused, since no repeat can name them.
The test is `MainTest.aRepeatedReplacementOfKeysChangesNothing`. An operator who names the present keys by mistake, meaning to replace them a second time, now gets the warning and exit 0.
