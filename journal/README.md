# The journal

One file for each design decision, written when it was made: the problem and how we knew, the options with their numbers, the choice, and what we
guessed wrong. The files are not kept up to date. [docs/](../docs) says how things are now; a figure here belongs to the commit and the machine
that it names. "Prototype figures" come from small programs that were written before Quorate, to choose its design, and are not in this repository.
Where both sides of a trade-off were built, the file names the commit that holds the other one.

With half an hour, read [takeover-timing](takeover-timing.md), which decides the number that matters most; [canonical-digest](canonical-digest.md),
on which every vote rests; [catch-up](catch-up.md), where our first rule was unsafe; and [site-engine](site-engine.md).

## Agreeing

| File | The question |
|---|---|
| [canonical-digest](canonical-digest.md) | What must be hashed, so that unlike machines get the same digest and no flipped bit escapes it? |
| [votes-on-the-wire](votes-on-the-wire.md) | How do 94,000 votes cross 80 ms links without a round trip each? |
| [register](register.md) | Which consensus binds an ID to one job and one result? |
| [catch-up](catch-up.md) | When may a site with an empty or old disk vote again? |
| [proof-of-open-names](proof-of-open-names.md) | How does a site with a new disk tell an open name from one that a liar made up? |
| [deleted-datasets](deleted-datasets.md) | What of a deleted dataset must stay in memory? |
| [guessing-an-error](bugs/guessing-an-error.md) | How is a liar kept from seconding a peer's wrong result, and at what price? |
| [trust](trust.md) | Is a lost vote held against the machine, or against the site? |
| [what-a-client-believes](what-a-client-believes.md) | On how many sites' word does each answer rest? |
| [calling-a-change-off](calling-a-change-off.md) | How does a delivery outlast a change of the sites, and how is a change called off? |
| [clients-across-an-upgrade](clients-across-an-upgrade.md) | How does a client of one release use sites of the other, and what did the check of changes find? |

## Recovering

| File | The question |
|---|---|
| [takeover-timing](takeover-timing.md) | When does a standby start, and what can a slow liar cost? |
| [takeover-rules](takeover-rules.md) | Which few rules start a standby for every fault, and for nothing else? |
| [the-waits-of-a-night](the-waits-of-a-night.md) | Where do a night's cores idle, and what does each shorter wait gain? |
| [stripes-review](stripes-review.md) | Can a liar stop a job, now that all rests on claims and certificates? |
| [stripes](stripes.md) | How can all survivors share the work of a lost site? |
| [standby-or-replica](standby-or-replica.md) | A cold standby, a deadline or a third replica: what does each buy, at what price? |
| [replacing-an-output](replacing-an-output.md) | How is one map's output replaced under running reducers? Superseded by spark-stages. |
| [dead-and-silent-machines](dead-and-silent-machines.md) | How is a paused machine given up in seconds, and who killed a JVM? |
| [core-thread-and-journal](core-thread-and-journal.md) | How does a coordinator never send what it could forget? |
| [probing-machines](probing-machines.md) | Why did a live machine run no task, and how does a site know that it can compute? |
| [failing-scratch-disks](failing-scratch-disks.md) | What does a full or broken scratch disk cost, and who is told? |
| [pairing-reduces](pairing-reduces.md) | What does a site do that has a few cores fewer than a round has reduces? |
| [when-a-site-is-ready](when-a-site-is-ready.md) | When is it safe to take the next site down? |
| [a-late-digest](a-late-digest.md) | When does a late digest count as missing? |
| [a-takeover-on-many-machines](a-takeover-on-many-machines.md) | Why did a takeover leave half of the cores idle? |
| [a-takeover-without-a-tail](a-takeover-without-a-tail.md) | Why did a takeover read its input again? |
| [a-machine-that-spoils-every-range](a-machine-that-spoils-every-range.md) | What do slow, dying and corrupting machines cost beside a dark site? |
| [reading-one-machines-input-again](reading-one-machines-input-again.md) | Why were the cores idle while a bad machine's maps were made again? |

## Keeping data

| File | The question |
|---|---|
| [sealed-deliveries](sealed-deliveries.md) | How does a night come to be what the banks have sent? |
| [checking-input](checking-input.md) | How is every input byte checked, at little cost? |
| [input-against-a-writer](input-against-a-writer.md) | How is input checked when one party can write to every store? |
| [stored-output-and-budget](stored-output-and-budget.md) | How does output keep f+1 copies within 1% of traffic? |
| [hdfs-and-power-cuts](hdfs-and-power-cuts.md) | Why did the first power cut make acknowledged output unreadable? |
| [deliveries-and-chained-jobs](deliveries-and-chained-jobs.md) | How are files hashed through the day, and how does output become input? |
| [while-adopt-waits](while-adopt-waits.md) | May `adopt` bind what the sites come to agree on while it waits? |
| [queue-and-housekeeping](queue-and-housekeeping.md) | How do sites queue jobs without a common order, and what may they delete? |
| [ended-jobs-on-disk](ended-jobs-on-disk.md) | How can a pure core forget old jobs and still answer for them? It is handed a lookup in its own journal. |
| [register-in-the-stores](register-in-the-stores.md) | What must survive when more than f journals are lost, and how is the register rebuilt? |
| [which-stores-are-fit](which-stores-are-fit.md) | How does a site know that a file system can keep the promises? |
| [checksums-of-deliveries](checksums-of-deliveries.md) | How is a bank's plain SHA-256 checked, when a manifest's digests are of chunks? |
| [files-that-stop-a-night](files-that-stop-a-night.md) | Where are whole files judged, and how is the refusal kept from liars? |
| [keeping-sealed-files](keeping-sealed-files.md) | Who counts and restores a sealed file, how does a night go, and what does a delivery cost? |
| [settling-bytes-once](settling-bytes-once.md) | Why do closes list their payments in the register? |
| [deliveries-that-hdfs-has-synced](deliveries-that-hdfs-has-synced.md) | Why did a refusal replace the wait for HDFS? |

## Speed

| File | The question |
|---|---|
| [where-the-time-goes](where-the-time-goes.md) | Why did the night stall on 500 machines, and what does it wait for on one host? |
| [baseline](baseline.md) | What is the first working version, against which gains are measured? |
| [site-engine](site-engine.md) | Why Spark, and how much of it? Superseded by spark-stages. |
| [isolating-jobs](isolating-jobs.md) | How is a job kept from changing another's result, or causing its failure? |
| [without-sparks-scheduler](without-sparks-scheduler.md) | What did Spark's scheduler cost, and what does going without it? Superseded by spark-stages. |
| [without-sparks-scheduler](without-sparks-scheduler.md) | What did Spark's scheduler cost, and what does going without it? |
| [dynamic-allocation](dynamic-allocation.md) | Can a site without executors be ready, and what does starting them cost? |
| [shuffle-service](shuffle-service.md) | Who deletes the files of an executor that is gone? |
| [speculation](speculation.md) | How does a late task get a second attempt, when Spark schedules whole batches? |
| [spark-stages](spark-stages.md) | Can Spark's own scheduler and shuffle keep the engine's promises, through public calls alone, and at what cost? |
| [sort-and-segments](sort-and-segments.md) | How are records sorted, merged and laid out? |
| [kernel-speed](kernel-speed.md) | Where did a task's CPU go, step by step? |
| [two-rounds-for-skew](two-rounds-for-skew.md) | How is a key with 30% of the data kept from one reducer? |
| [heavy-sets-or-payments](heavy-sets-or-payments.md) | Spread every netting set, or only the heavy ones? |
| [reading-ahead](reading-ahead.md) | How do maps keep a slow disk busy, and when is the shuffle compressed? |
| [layout-and-slow-disks](layout-and-slow-disks.md) | Which layout, compression and bundle size, on a fast disk and on a slow one? |
| [warming-up](warming-up.md) | What can be done for a standby that has never run a job? |
| [the-second-job](the-second-job.md) | Why was the second job of every contest slow? |
| [measurements-before-the-release](measurements-before-the-release.md) | What was measured up to the first release, against which bars and peers? |
| [profiling-the-night](profiling-the-night.md) | Where does a site's CPU time really go, and which changes lessened it? |
| [less-cpu-time-a-night](less-cpu-time-a-night.md) | Which instructions, copies and compilations can a night do without? |
| [a-night-from-files](a-night-from-files.md) | Why does a night from files take longer, and why do some prepared jobs idle? |
| [syncs-behind-a-scan](syncs-behind-a-scan.md) | Why did `prepare` wait, and why was `put` slow? |
| [small-segments](small-segments.md) | What does a segment of 15 records cost, and why is the kernel no faster? |
| [many-small-jobs](many-small-jobs.md) | What does a tiny job cost, and what halved that? |
| [prepared-maps-that-last](prepared-maps-that-last.md) | How do prepared maps survive a restart? |
| [every-core-second](every-core-second.md) | Where does the CPU time of all processes go, on one host? |
| [seconds-that-nobody-works](seconds-that-nobody-works.md) | For whom do the machines of a night wait? |
| [many-small-files](many-small-files.md) | What do 100,000 files cost? |
| [one-full-reduce](one-full-reduce.md) | How is a bank kept from filling one reduce? |
| [fast-deliveries](fast-deliveries.md) | What does a delivery cost, and a night of frames? |
| [listing-a-sealed-night](listing-a-sealed-night.md) | Why did the sealed night wait, and what does its scan cost? |
| [the-limit-of-one-host](the-limit-of-one-host.md) | What keeps a night on one host above 5 s? |

## Scale

| File | The question |
|---|---|
| [the-exchange-on-many-machines](the-exchange-on-many-machines.md) | How far from its disks is the new engine on 100 machines, and what stands in the way? |
| [slots-and-one-queue](slots-and-one-queue.md) | Why did Spark's stages and shuffle give way to one queue, and how is a slow holder told from a dead one? It supersedes spark-stages, large-blocks, many-blocks, pairing-reduces, shuffle-service and suspected-machines. |
| [a-store-on-each-machine](a-store-on-each-machine.md) | How does a machine hold its map output, and how does a reduce get it? |
| [reading-input](reading-input.md) | How is input read once, where it lies, and why is silence no loss? |
| [packed-records](packed-records.md) | How do 42 bytes become 24, and what does that cost? |
| [scale](scale.md) | What broke at 90,000 maps and 4,000 partitions? |
| [many-machines](many-machines.md) | What broke between 8 and 250 machines a site? |
| [many-blocks](many-blocks.md) | Why does a reduce cost more in 3,812 blocks than in 125? |
| [slices](slices.md) | How does a reduce take five times its memory without spilling? |
| [ten-times-the-night](ten-times-the-night.md) | What refuses or slows 900,000 maps on 1,000 machines, and what do ten sites send? |
| [fifty-machines](fifty-machines.md) | Where do many machines lose their time? |
| [scale-with-the-former-engine](scale-with-the-former-engine.md) | What did 1,000 machines show with the former engine? |
| [bad-machines](bad-machines.md) | What does one lost, paused or slow machine at every site cost? |
| [the-target-shaped-night-after-one-scan](the-target-shaped-night-after-one-scan.md) | What does a night take on capped disks, and what would the real one? |
| [reduces-on-many-machines](reduces-on-many-machines.md) | What does a reduce pay for each machine? |
| [paused-machines](paused-machines.md) | How soon can a site give up a paused machine? |
| [suspected-machines](suspected-machines.md) | What may a site do about a silent machine before it gives that machine up? |
| [early-copies](early-copies.md) | How do records move before the last map has ended? |
| [the-gaps-around-a-scan](the-gaps-around-a-scan.md) | Why did all workers idle before and after a scan? |
| [the-night-with-early-copies](the-night-with-early-copies.md) | How near to its limit is the night on 400 machines, and what stands in the way? |
| [the-night-after-the-takeovers-tail](the-night-after-the-takeovers-tail.md) | What does the full-size night take now, with bad machines, and from compressed frames? |
| [where-a-scans-disk-time-goes](where-a-scans-disk-time-goes.md) | Why did a starved head slow its scan, and why does `prepare` wait for the slowest site? |
| [the-night-that-reads-once](the-night-that-reads-once.md) | Is the full-size night within 1.4 times its limit, and what do bad machines and a quarter-end cost? |
| [a-thousand-machines](a-thousand-machines.md) | What breaks first between 250 and 1,000 machines a site? |

## Operating

| File | The question |
|---|---|
| [rolling-upgrades](rolling-upgrades.md) | How does a release replace another while jobs run? |
| [handover-between-epochs](handover-between-epochs.md) | How can the providers change safely? Three designs, of which the model broke one. |
| [transport-and-identity](transport-and-identity.md) | How do sites know each other without a shared authority? |
| [replacing-keys](replacing-keys.md) | How is a key replaced while old receipts still verify? |
| [keys-and-the-engine](keys-and-the-engine.md) | How is a job kept from reading its site's keys? |
| [security](security.md) | What did attacks on a running site find? |
| [deploying](deploying.md) | What goes in the archive, and how does a site use a cluster that it does not own? |
| [console](console.md) | How does one page say whether tonight will make it? |
| [rights-of-a-bank](rights-of-a-bank.md) | How is a bank kept to its own folder? |
| [removal-by-age](removal-by-age.md) | Whose clock says that a result is old? |
| [folders-with-proof](folders-with-proof.md) | How does a bank verify its folder, and learn nothing of the others? |
| [watching-deliveries](watching-deliveries.md) | Who knows which deliveries are expected? |
| [one-queue](one-queue.md) | Who gets cores, scratch space and memory, so that nothing delays the night? |
| [one-stripe-at-a-time](one-stripe-at-a-time.md) | What does a striped job do when it fills the scratch disks alone? |
| [nights-on-a-busy-disk](nights-on-a-busy-disk.md) | Why did a word count delay the night after it had been stopped? |
| [sessions-and-the-scheduler](sessions-and-the-scheduler.md) | Why did greedy scripts delay the night's client? |
| [one-budget-for-the-heap](one-budget-for-the-heap.md) | How do a coordinator's limits fit its heap together? |
| [measuring-phases](measuring-phases.md) | How does the product measure where the time goes, and name the last machines? |

## Other people's jobs

| File | The question |
|---|---|
| [a-drivers-private-root](a-drivers-private-root.md) | Why is a Hadoop driver's default file system private, and what can no fix reach? |
| [streaming](streaming.md) | When may a script's output be voted on? |
| [hadoop-adapter](hadoop-adapter.md) | How does an unchanged Hadoop job become deterministic? |
| [same-answer-as-hadoop](same-answer-as-hadoop.md) | Where did all sites agree on an answer that was not Hadoop's? |
| [files-and-settings-of-hadoop-tasks](files-and-settings-of-hadoop-tasks.md) | How does a task that misses a file or a setting fail, whatever it catches? |
| [what-a-hadoop-job-expects](what-a-hadoop-job-expects.md) | Which jobs still went wrong after those checks, and which did the checks break? |
| [counters](counters.md) | How does a client get a job's totals when only one of its witnesses answers? |
| [input-formats](input-formats.md) | Which files are input, and how is a compressed or binary one kept from being read as lines? |
| [trial](trial.md) | How is nondeterminism found without any site? |
| [ordinary-files](ordinary-files.md) | How are lines, encodings and compressions told apart without refusing ordinary files? |
| [what-a-task-is-shown](what-a-task-is-shown.md) | How does a task get a cluster's answer without detectors? |
| [what-a-hadoop-task-is-shown](what-a-hadoop-task-is-shown.md) | How does a Hadoop task get a cluster's answer without a rewriting of its code? |
| [splits-of-an-input-format](splits-of-an-input-format.md) | Who cuts a Hadoop job's splits, and who decodes its files? |
| [what-a-task-has-met](what-a-task-has-met.md) | How does the kernel record that a task has met a difference between its sandbox and its machine? |
| [following-every-path](following-every-path.md) | Can one rule tell the sandbox of every path that a task uses? |
| [asking-the-machine](asking-the-machine.md) | How does a task meet the site's locks, folders, processes and pipes? |
| [adding-doubles](adding-doubles.md) | How does a sum of doubles come out alike for any splits? |
| [limits-of-the-sandbox](limits-of-the-sandbox.md) | Which gaps in a task's sandbox stay, and why? |
| [leads-in-hadoop-jobs](leads-in-hadoop-jobs.md) | Which suspected differences from Hadoop were real? |
| [doubts-about-input](doubts-about-input.md) | Which suspected misreadings of input were real? |

## Knowing that it works

| File | The question |
|---|---|
| [cores-for-each-test](cores-for-each-test.md) | Why was CI unsteady, where does its CPU time go, and how did each whole run end? |
| [changed-tests-of-the-exchange](changed-tests-of-the-exchange.md) | Is each test that changed with the exchange as strict as before? |
| [what-a-user-pays](what-a-user-pays.md) | What does the benchmark count, and against whom? |
| [generator](generator.md) | Where does the right answer come from, if not from the job? |
| [simulation](simulation.md) | What did a million simulated federations find? |
| [lab-links](lab-links.md) | How do four providers and their links fit on one host? |
| [outside-check](outside-check.md) | Do the promises hold for a client that knows nothing of the code? |
| [testing-power-cuts](testing-power-cuts.md) | Would a test notice if a sync were removed? |
| [providers-spark](providers-spark.md) | How does one build run on each provider's Spark, and show in its pages? |
| [fuzzing](fuzzing.md) | What do hostile bytes do to the parsers? |
| [protocol-review](protocol-review.md) | What could one liar do on purpose? |
| [bounds-on-a-peer](bounds-on-a-peer.md) | How many bytes can one lying site make another keep or read? |
| [links-out-of-the-store](links-out-of-the-store.md) | Can whoever delivers files get at a site's keys? |
| [bounds-on-a-client](bounds-on-a-client.md) | How many bytes can a client, or a loss of all output, make a site keep? |
| [spark-under-faults](spark-under-faults.md) | What do broken disks, dead threads and strangers do to Spark's scheduler? |
| [engine-review](engine-review.md) | Did the speed work bring a bug that every site shares? |
| [kept-outputs](kept-outputs.md) | How does a map's output outlive its job, and how is a file hashed and mapped in one read? |
| [fixing-the-layout](fixing-the-layout.md) | Who remembers how a prepared job is cut, and which sites keep its maps? |
| [derived-datasets](derived-datasets.md) | How does a correction share its base's files, and which result is current? |
| [stripes-in-custody](stripes-in-custody.md) | How is output proven and restored when no site holds all of it? |
| [stripes-in-the-engine](stripes-in-the-engine.md) | How does a job declare stripes, and what does skipping a line cost? |
| [a-cheaper-scan](a-cheaper-scan.md) | Where does a striped map spend its time, and what made it cheaper? |
| [yarn-reference](yarn-reference.md) | What is the right answer of a Hadoop or streaming job? |
| [zeros-at-a-lines-end](zeros-at-a-lines-end.md) | How is UTF-16 found anywhere in a file? |
| [test-tiers](test-tiers.md) | How do half an hour of tests become six minutes for a newcomer, with none dropped? |
| [a-slow-quorum](a-slow-quorum.md) | How long may a bare quorum of slow sites take to decide? |
| [several-inputs](several-inputs.md) | How does a job read several datasets without a copy? |
| [maps-packed-by-bytes](maps-packed-by-bytes.md) | How do maps follow bytes, and still survive a correction? |
| [one-pass-from-files](one-pass-from-files.md) | What did a night from files read twice? |
| [fetching-and-verifying](fetching-and-verifying.md) | Why were `verify`, `get` and `put` slow? |
| [takeovers-without-waiting](takeovers-without-waiting.md) | Once a takeover is cheap, which waits can go, and what does each gain? |
| [vector-instructions](vector-instructions.md) | Where should vector code live, and when may a task run it? |
| [cheaper-input-sums](cheaper-input-sums.md) | What is the cheapest sound way to check, hash and read input? |
| [declaring-a-job-regroupable](declaring-a-job-regroupable.md) | How does a job earn its shortcuts? |
| [what-a-scan-sets-aside](what-a-scan-sets-aside.md) | In what form are other stripes' pairs kept? |
| [batches-in-the-kernel](batches-in-the-kernel.md) | How near its roofline is the kernel, and what did each change gain? |
| [one-scan](one-scan.md) | How does a takeover do without the input? |
| [large-blocks](large-blocks.md) | How do shuffle blocks get large without a second pass? |
| [sql](sql.md) | How is a query cut so that its receipt means something? |
| [loading-duckdb](loading-duckdb.md) | Must every process unpack DuckDB? |
| [sql-files-without-guessing](sql-files-without-guessing.md) | How much may SQL guess about a file? |
| [voting-on-ranges](voting-on-ranges.md) | How can voting stop growing with maps times stripes, without giving a liar more guesses? |
| [the-night-after-one-scan](the-night-after-one-scan.md) | What do the one scan, the new kernel and ranges give together? |
| [scale-with-sparks-shuffle](scale-with-sparks-shuffle.md) | What did many machines do with Spark's shuffle? |
| [a-readable-core](a-readable-core.md) | How is the protocol's code laid out, and which invariants does a site check? |
| [temporary-names](temporary-names.md) | Which delivered files are data, if a name is only a hint? |
| [what-was-joined-to-a-text](what-was-joined-to-a-text.md) | How is compressed data among text found, without refusing valid lines? |
| [sql-one-reader](sql-one-reader.md) | Who parses a table's CSV, and how are a job's parts read? |
| [a-jvm-for-each-hadoop-task](a-jvm-for-each-hadoop-task.md) | What does it cost to give each Hadoop task what YARN gives it? |
| [watching-each-stage](watching-each-stage.md) | In which streaming commands is every stage seen? |
| [checking-the-fixes](checking-the-fixes.md) | What did the fixes after the second release cost, and what did outside testers find in them? |
| [eased-rules-of-the-simulation](eased-rules-of-the-simulation.md) | Did three eased rules of the simulation hide a fault? |
| [unexplained-failures](unexplained-failures.md) | Which failures have no proven cause? |
| [changed-tests-of-early-copies](changed-tests-of-early-copies.md) | Are the changed tests as strict, and can the new caches give a wrong answer? An outside model's verdicts |
| [less-cpu-time-a-test](less-cpu-time-a-test.md) | Where did the tests' CPU time go, and what did each change to the JVMs' starts gain? |
| [changed-tests-of-seeds-and-call-offs](changed-tests-of-seeds-and-call-offs.md) | Are the changed tests as strict, and were the known issues really mended? |
| [wrong-results-that-stay](wrong-results-that-stay.md) | Which wrong results cannot be mended, and why? |
| [the-tracer-without-perl](the-tracer-without-perl.md) | How does Java trace a task's sandbox, and what keeps a task from the site's sockets? |
| [tests-that-fail-by-chance](tests-that-fail-by-chance.md) | Which test fails next by chance, and what bounds the new caches? |
| [what-users-have](what-users-have.md) | Do the old reproductions, stored data, the archive and the guides still hold? |
| [the-last-outside-check](the-last-outside-check.md) | Which promises hold from outside, with the exchange and sealed deliveries? |

## Bugs

Entries on single bugs are in [bugs/](bugs/README.md).
