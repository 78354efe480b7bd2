# Wrong results that stay

## The problem

The [known issues](../docs/known-issues.md) had 21 rows in which a wrong result can be certified or data lost. Eight had a proof that no fix is possible.
We went through the other 13, to mend each by design or to prove the same. **None was mended.** Four have a proof below. For nine a fix is possible, so they are still bugs.

A proof here shows two cases that the product cannot tell apart, of which a promise needs one to succeed.

## The four proofs

**A header that looks like a row.** The guide promises that `--columns` reads a file without a header. Take any file whose first row fits the declared types and is not the declared names.
One user wrote that row as a header, and another as data. Both give the same command and the same bytes, and their right sums differ. So no rule can answer both, and a refusal breaks the promise to the second.
This holds for `#Konto` and for a word above timestamps too. A wider guess only moves files from wrong to refused.

**An unnoticed call of `hadoop`.** The sandbox sees system calls. We traced these pairs with strace. In each, the first script wanted Hadoop and the second is sound.

| Wanted Hadoop | Sound | The only call that either makes for that path |
|---|---|---|
| `PATH=/no/tools; hadoop fs -cat /x` | `test -d /no/tools/hadoop` | `newfstatat(AT_FDCWD, "/no/tools/hadoop", …, 0)`, in dash and in bash |
| `cd own/hadoop && bin/hadoop fs -cat x` | `cd own/hadoop && rm -r cache` | `chdir("own/hadoop")`, in bash |

The first script also prints an error, unless it redirects that. Only the script's text differs, and whether a program would have called `hadoop` cannot be decided from its text. Without a sandbox even less is seen.

**Streaming keys with equal fractions.** Under `-k1n -k3,3`, Hadoop's comparator orders three keys in a ring (`KeyFieldsTest.whichIsNoOrderThatASortCouldFollow`). A task with any two of them has one order on Hadoop.
Any order of keys contradicts one of these three tasks, and a task with all three has no defined order on Hadoop itself. So no comparator can be right.
This proves less than the others: a pass that holds all keys of one number could follow Hadoop where they have no ring. It would need memory without a bound.

**Input that turns unreadable while nothing uses it.** A store tells nobody when a disk rots or an access list changes. Between two looks at a file, a site with a sound copy and one with a lost copy see the same, and the first must count.
So the gap can be shortened, by looking at every file that often, but not closed. [Its cost](bugs/refills-findings-were-not-kept.md#what-remains) rules out the minute that the test asks for.

## The nine that could be mended

| Row | The fix | Why it is not built |
|---|---|---|
| A signed job or dataset never expires | Bind *in time* or *late* under a second name, as for removals | One more binding before every job. For removals of an earlier release, see [the two attempts](bugs/removal-never-expired.md#two-attempts-at-what-remains) |
| A `plan` without bubblewrap | Have the sites plan, or refuse | The first is a new vote before the binding. The second stops every client on macOS |
| A Unix socket that no mount hides | Landlock's right to reach a socket by its path | Only the newest kernels have it: [the tracer without Perl](the-tracer-without-perl.md) |
| The console shows `after_close` without the manifest | Show *unknown*: a missing manifest proves nothing | The console has that only for a whole root, where it would also silence the alert for a file that really is late. It needs a state for one delivery |
| HDFS without `synconclose` | Copy the delivery with a sync, or refuse | Twice the space and a pass, or no default HDFS could adopt anything |
| Files closed just before `synconclose` was turned on | Believe the setting only 45 s after a DataNode's start | Not tried. It leaves the row's other half, a copy that is delivered again |
| An executor that can read the keys alone | Probe with the keys' own path | `SecurityIT` forbids telling an engine that path. The path protects nothing from an executor that can read it, so we would drop that rule, but it eases a test |
| A site that was given up hits a new dataset of the same name | Each removal and cancellation names its binding's digest | A new level of the wire, checked by every reader of the register. It cannot cover what is stored |
| A repeated job loses its correction | The binding records which parameters are incidental | The same |
