# A task could call any service of the site's on a Unix socket

## How it showed

A task's datagram reached a server of the test's under `/srv`. It also reached one on a read-only mount, even if that had started later. A service that obeys the site's user, such as systemd or Docker, would run a job's command outside the sandbox.

A model that read the journal for open bugs listed it, and the model that mended it showed it with the tests below.

## The cause

All sockets outside the temporary folders were mounted back, since a JVM may need one to look its user up.

## The fix

Only the listed sockets of name services and of systemd's journal are mounted back. Every other that no overlay hides is covered. The keeper refuses a call to any of them, which also holds for later ones, and the task fails with the socket's path.

## The tests

`LiveSiteTest`: `SERVICE`, `LATE_SERVICE` and both of those `_WITHOUT_AN_OVERLAY` failed before. `NAME_SERVICE` and `ITS_OWN_SERVICE` are the other side.

## What it costs

A job that asked a local database by its socket now fails. So does a lookup by a module of the C library that uses another socket, such as `mymachines`, which uses D-Bus.
The keeper is no barrier against a task that changes an address while it is stopped. That matters only for a socket that no mount hides, and was not tried.
