# Spark's external shuffle service

Date: 2027-01-05
Status: Built, and off by default. Run on standalone workers with Spark 4.3 and authentication.
Problem: A killed or released executor took its finished maps with it. With a service its files stay, and somebody must delete them.
Options: Leave the files to Spark; delete an ended executor's folder at once, as without a service; delete it when the jobs that were open have been closed.
Result: The third, beside Spark's own deletion. After its executor was killed, none of a machine's four maps ran again.

Reading needed no change. A reduce checks every piece and counts every run's records, whoever serves them.

Spark has the service delete the files that it still knows of. It forgets all of an executor's files when one fetch fails, and a worker clears the rest only when the application
ends, which an engine never does. In a test with one file deleted, the other files outlived their job. Deleting the folder at once would defeat the service. So each new executor lists
the ended ones' folders, notes which jobs are open, and deletes the folders when those jobs are closed.

| Fault, after four maps on one of two machines | What followed; each answer was right |
|---|---|
| The executor is killed | Every task ran once |
| It is killed, and a file is damaged or deleted | Maps ran again |
| The worker and its executor are killed | All four maps ran on the other machine |
| The worker, and so the service, is paused beside a live executor | The test took 103 s, at a load average of 140. Each fetch waits 8 s, and Spark may recompute behind the same service |

Two things in Spark shaped the code. The service deletes all but the shuffle files in an ended executor's folder, so our lock now lies beside the folder.
And it listens on every address, with no setting for one. So each of a lab's workers gets its own port, which its executors inherit through `JAVA_TOOL_OPTIONS`.

Not solved: executors that start at the same moment on one machine cannot tell whose folder is whose, and leave theirs to Spark. [A probe tests the service](bugs/shuffle-service-is-never-probed.md).
