# Closing an ended child could kill a stranger's processes

## How it showed

A model that read the code found it. In a PID namespace, a shell that had been given the number of an ended child lost its own child when the first was closed.

## The cause

`ConfinedProcess.kill` killed the descendants of its process, however long that had been dead. The JDK finds them by the number alone.

## The fix

They are killed only if the process is still alive after they were listed. That check compares the time of its start.
With that alone the test hung: `onExit` goes by the number too, so `close` waited for the stranger. It now waits only for a process that is alive.

## The test

`ReusedNumberTest`.
