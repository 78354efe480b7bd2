# Declaring a job regroupable

Date: 2027-01-08
Status: Stands.
Problem: A job got stripes over several rounds, and joined splits, by its package's name. A user's copy of settlement ran in one stripe.
Options: Let `stripedBy` imply the shortcuts; a declaration for each shortcut; one declaration.
Result: `Plan.regroupable()`, which a trial tests. The most dangerous shortcut is gone for all jobs.

| Option | Verdict |
|---|---|
| `stripedBy` implies all | It once did, and [a mapper that remembered a header got a wrong result](bugs/stripes-changed-a-users-result.md) |
| One declaration each for the mapper, the combiner and earlier reducers | Each says that it does not matter what shares a task, and settlement needs all three |
| One declaration | Chosen |

**A mapper for each stripe is gone.** It let a site skip the lines of other stripes unparsed, which is of no use once those are [set aside](what-a-scan-sets-aside.md).
Now one mapper sees every line, and each pair goes to the stripe of its key. So a map cannot emit outside its stripe, and a wrong function of the line only makes stripes uneven.
A reducer's keys are still checked. `StripeKey.searchAmong` went too, and `ValidatingMapper` is an ordinary mapper.

**What it costs.** A mapper's exception now fails every stripe of that map. The released jar of settlement declares nothing, so it runs only in one stripe: a striped job of that release cannot be recomputed.

**The trial** cuts each split into 16 pieces and deals them backwards to two maps, and gives each earlier round one more partition. It compares only results, since counters of tasks may rightly differ.
It finds a mapper or a reducer that numbers what it sees. It cannot find state that the sample does not stir.
