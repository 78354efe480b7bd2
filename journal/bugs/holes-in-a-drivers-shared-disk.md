# Six holes in the rule for a driver's files

**Found by** a model that tried to break [the first fix](drivers-upload-emptied-its-input.md), from outside.

| How it showed | The cause | The fix |
|---|---|---|
| After an upload through `FileInputStream`, the driver's tidying deleted the input for good | Reading a file, or rewriting it with equal bytes, made it that side's own | Only a file that this run has made may be destroyed. All others go to the trash |
| A job's output emptied the trash of a local input of the same name | Whatever had lain there was taken for an earlier output | Only parts, `_SUCCESS` and `_RECEIPT` are |
| `delete`, `mkdirs` and an upload of what `java.io` lists certified an empty result | That listing is not seen | A job is refused, and the files come back, if its folder is empty and the trash has files from it |
| A repeat failed with a read-only home | The trash was always there | It is then in the working directory. This has no test, since the superuser can write anywhere |
| A repeat was refused for its own download | The copy's look at its target was taken for a wish to read it | A copy's target is not put back |
| `FileUtil.copy` to a `java.io.File` of the same name empties the file | The JDK truncates it, after Hadoop has opened it | [The stream reads a copy](download-emptied-its-source.md) |

**Tests.** `DriverFileSystemTest`.
