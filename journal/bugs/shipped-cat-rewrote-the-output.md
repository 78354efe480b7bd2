# A shipped file named `cat` filtered every output

## How it showed

With `--mapper ./cat`, the output went through the script twice, and that was certified. A shipped `bash` ran in place of the command, and a `-D PATH` without Bash failed every task. A model that tested the connectors from outside found it.

## The cause

The wrapper exported the job's variables, with `.` first on the `PATH`, and then called `cat` and `bash` by their names.

## The fix

The wrapper starts beside the command's folder, in the site's environment. Only the command's subshell enters that folder and gets the job's variables, and it runs the wrapper's own Bash.
The search for the same mistake found `-D FUNCNEST=1`, which kept Bash from calling the watch of a stage, so that a failed stage passed. That name is now refused like Bash's others.

## The test

`OwnProgramsTest`.
