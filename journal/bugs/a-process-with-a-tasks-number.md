# A task was answered about its own process when it meant the site's

## How it showed

The site started a process with the number of a living one of the task's. The task read `/proc/NUMBER/comm`, got its own name, and counted.

A model that read the journal for open bugs listed it, and the model that mended it showed it with the tests below.

## The cause

The keeper asked the machine about a number only if the task had no such process.

## The fix

It asks in both cases. If a process of the site's has that number, the task runs again in a new sandbox, which draws other numbers.

## The tests

`LiveSiteTest`'s `LATE_PROCESS_WITH_THE_NUMBER_OF_ITS_OWN` gave the wrong answer before.
