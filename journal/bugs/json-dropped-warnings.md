# `--json` dropped the client's warnings

**Found by** a model that tested the clients from outside.

**How it showed.** A word count left out `_second.csv`. Without `--json` the command warned; with it, `warnings` was empty.

**The cause.** `Terminal.warn` printed nothing under `--json`, and left it to each command to copy its warnings into its document. `submit`, `hadoop` and `try` did not.

**The fix.** `Terminal` keeps every warning, and adds it to whatever document it prints, an error's too. It costs nothing.

**Test.** `TerminalTest`.

A model that tried to break the fix found one warning that went past `Terminal`: that a result is superseded. It is in the document now too.
