# A task's own server could draw a port of the site's

## How it showed

In the sandbox of an engine that runs as root, 9 of a task's 100,000 servers got the port of one service of the site's. A call to that port fails the task for trying the network.

The model that wrote the sandbox listed it in the known issues, with a test.

## The cause

The ports were reserved by a setting of the kernel's, and those are read-only there.

## The fix

The keeper binds those ports in the task's network, on every host, and the setting is not used. Showing the engine `/proc/sys/net` for writing would have let root change the machine's own network.

## The tests

The coordinator's `SandboxTest.itsOwnServersNeverDrawAPortOfTheSites` failed before. It replaces two tests that only read the setting.

## What it costs

A task cannot bind a port from 32,768 on that the site uses, at any address.
