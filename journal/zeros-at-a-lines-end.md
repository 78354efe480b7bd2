# Zeros at a line's end

**Problem.** UTF-16 was recognised by statistics over a file's first 64 KiB. Two tests showed text that passed: UTF-16 that PowerShell's `>>` had appended to a long
file, and one line without an end. Word count certified nonsense for both.

| Option | Finds | Refuses wrongly | Cost |
|---|---|---|---|
| The same statistics on every chunk that has a zero | Long stretches, but not one appended line | Nothing new | A search of every byte |
| A run of three ASCII letters with zeros between them | Latin text only | `a\0b\0c\0` | The same |
| No zero anywhere, as POSIX defines text | All that has a zero | Fields that are separated by zeros | The same |
| **No zero beside a LF, nor in an unended last line** | All that has a line's end, in any script, and most that has none | Lines whose first or last zero-separated field is empty | Two loads a line |

The last was chosen, since it follows from the encodings and needs no threshold. I had guessed that no test held a zero beside a LF. Four did, to show that such
lines are not taken for tar or the like; those lines now run under `byteLines()`, as settlement's do.

Streaming and Hadoop jobs were left as they were, since a cluster hands them these bytes too. They [later got a weaker check](bugs/utf16-appended-passed-in-streaming.md).

No rule can find all UTF-16: `上海` without a mark or a line's end is the ASCII text `\nNwm`.
