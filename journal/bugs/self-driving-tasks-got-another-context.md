# A mapper or reducer that drives itself got another context

**Found by** a model that tested the engine from outside, in four ways.

| What it asked | What it got |
|---|---|
| `inputName()`, in a `SplitMapper` with two inputs | The path without its dataset, so two files' totals were certified as one |
| `rejectLimit()`, in a `PartitionReducer` | The default, so a job committed that `max.rejected=0` should have failed |
| `emitTo`, in a `PartitionReducer` | An exception |
| `index()`, in a regroupable `SplitMapper` | The map's number, which all its joined splits shared. A sample always got 0 |

**The cause.** `AdapterRun` wraps the task's context, and `Context` had defaults that threw or invented an answer. So a method that was added later compiled without being forwarded.
`index()` dates from before splits could be joined.

**The fix.** Those eight defaults are abstract now. `SplitNumber` works a split's number out from the split itself.

**What it costs.** A user's own implementation of `Context`, such as a test double, must implement eight more methods.

**Tests.** `AdapterRunTest`.
