# Temporary names

**Problem.** A name was trusted both ways. [Half an upload was settled](bugs/half-upload-was-settled.md) because its name was not hidden, and
[a whole file was left out](bugs/whole-file-was-taken-for-a-temporary-one.md) because its name looked temporary.

| Option | If the guess is wrong | Other costs |
|---|---|---|
| Hide temporary names from jobs, as Spark hides `._COPYING_` | Payments are left out | A stored dataset would give other results than before |
| Leave them out of the manifest | The same, without a trace | A repeated `adopt` of a stored dataset would conflict |
| Accept only names that `--expect` lists | Nothing is lost | `bank/*` still matches the half, and existing lists break |
| **Refuse, and let a person decide** | A file must be renamed | A leftover holds up the night |

The last was chosen, since a wrong guess then costs only time. That also lets the list of names be generous. The names were written down by a model from what it knows of those tools; the tools were not run.

`adopt` refuses because the dataset's name is still free then, and cron repeats it. The clearing house cannot delete in its providers' stores, so `--with-temporary-files`
binds the folder for a `derive --without`. `submit` checks again, which also covers datasets that earlier releases bound.

Jobs other than settlement are refused only for names that no person would choose. Hadoop jobs keep files such as `c.tmp` beside their input and pass over them with a filter, and those must run.

**What remains.** `scp`, `sftp` and plain FTP write under the final name, and a tool may use a name that is not on the list. Only a checksum in `--expect` catches those.
