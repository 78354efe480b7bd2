# The model of power cuts replayed threads out of order

`SealedFileTest.soDoFilesThatCameTogether` failed a whole run on another machine: a cut could leave an acknowledged file without its `joined`. Two whole runs here had passed.

**The store was right.** Its program is the first that we trace in which several threads make one folder at once. Each makes a folder under another name and renames it, and the kernel lets a rename replace an empty folder.
The model replayed calls in the order in which strace reported their returns. But a thread can create a file in the new folder before the rename's return is reported.
The model then put the file into the former folder, replaced that, and lost the file. If there was no former folder, it threw a `NullPointerException`.

On a busy host that happened in 48 of 478 runs of the program. We had run the test only a few times.

| Option | Verdict |
|---|---|
| Make the folders first in the test's program | It would hide the very race that the store must survive |
| Order all renames by their start | A sync that ran beside a rename would then cover it, which is less strict |
| **Move a rename or `mkdir` forward only if a call that returned meanwhile needs its name** | Chosen: `CallOrder`. That call proves that the name was there |

With it, all 48 traces replay rightly. Of 288 new runs on the same busy host, none failed.
