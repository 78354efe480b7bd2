# Bugs

One file for each bug that was fixed: how it showed, who found it, the cause, the fix, the test, and what the fix costs. The open ones are in [the known issues](../../docs/known-issues.md).

- [A busy disk could fail the test of a hung write](a-busy-disk-could-fail-the-hung-write.md)
- [A busy disk could silence an executor](a-busy-disk-silenced-an-executor.md)
- [A job's word could blame a machine, or make its disk count as full](a-childs-word-blamed-its-machine.md)
- [A file that expanded without end](a-file-that-expanded-without-end.md)
- [A full scratch disk was voted on](a-full-disk-was-voted-on.md)
- [A grouped block forgot its slices](a-grouped-block-forgot-its-slices.md)
- [A hang blamed the sites](a-hang-blamed-the-sites.md)
- [A job that hangs took long to fail](a-hang-took-long-to-fail.md)
- [A host without a sandbox](a-host-without-a-sandbox.md)
- [A job could delete the store](a-job-could-delete-the-store.md)
- [A job could signal the coordinator of a site that runs as root](a-job-could-signal-a-root-site.md)
- [A job could fill a disk through an executor's log](a-job-filled-an-executors-log.md)
- [A liar held a handover, and all new jobs, for good](a-liar-held-a-handover-for-good.md)
- [Fetching a statement halted the coordinators](a-long-name-halted-the-sites.md)
- [A lookup gets 15 s, where the manual seemed to promise 30](a-lookup-gets-fifteen-seconds.md)
- [A liar found a machine's error in one task, and seconded it in the next](a-machines-next-error.md)
- [A mapper that fills the heap ended one embedded engine after another](a-mapper-ended-one-engine-after-another.md)
- [A mute holder kept a site from ever being ready](a-mute-holder-kept-a-site-unready.md)
- [A jar for a newer Java failed for good at older sites](a-newer-jar-failed-at-older-sites.md)
- [With seven sites, lost disks could bind a name twice](a-peer-that-missed-an-era.md)
- [A job's plan ran with its submitter's rights](a-plan-ran-with-its-submitters-rights.md)
- [A pledge told a liar which of its guesses was right](a-pledge-confirmed-a-guess.md)
- [A job whose pool lost every tie got no core](a-pool-that-loses-every-tie.md)
- [After a power cut at all sites, no NameNode started](a-power-cut-tore-the-namenodes-image.md)
- [A task was answered about its own process when it meant the site's](a-process-with-a-tasks-number.md)
- [A write that a quota refused was voted on](a-quota-was-voted-on.md)
- [A quoted error dropped another job's prepared maps](a-quoted-error-dropped-prepared-maps.md)
- [The refusal of a thread's name was certified](a-refused-thread-name-was-certified.md)
- [A signalfd that was sent over a socket showed an ignored signal](a-signalfd-that-was-sent.md)
- [A site's settings for Java's log failed a task](a-sites-log-failed-a-task.md)
- [A slow mapper failed as hung](a-slow-mapper-failed-as-hung.md)
- [A starting sandbox outlived its JVM](a-starting-sandbox-outlived-its-jvm.md)
- [A task went on without a folder of the site](a-task-went-on-without-a-folder.md)
- [A task went on without the network](a-task-went-on-without-the-network.md)
- [A task's own server could draw a port of the site's](a-tasks-server-drew-a-sites-port.md)
- [A test held the wrong task](a-test-held-the-wrong-task.md)
- [A test took a stranger for the stopped engine](a-test-took-a-stranger-for-the-engine.md)
- [A timeout did not end the hashing of local files](a-timeout-did-not-end-hashing.md)
- [A waiting client kept the register sending](a-waiting-client-kept-the-register-sending.md)
- [A woken write raced a test's cleanup](a-woken-write-raced-a-tests-cleanup.md)
- [A task went on without a folder that its sandbox hides](a-write-to-a-hidden-folder.md)
- [`adopt` was answered by an earlier survey](adopt-answered-by-an-earlier-survey.md)
- [`dataset adopt` confirmed a folder to which the name was not bound](adopt-confirmed-another-folder.md)
- [`adopt` shared a survey that had listed other files](adopt-shared-another-listing.md)
- [A cached file with an alias was listed twice](aliased-cached-file-is-listed-twice.md)
- [The allowances of many jobs added up](allowances-added-up.md)
- [An accused signer's copy was subtracted twice](an-accused-signer-was-subtracted-twice.md)
- [Closing an ended child could kill a stranger's processes](an-ended-childs-number-killed-strangers.md)
- [An endless job starved its equals](an-endless-job-starved-its-equals.md)
- [An executor that was killed at its start stopped all tidying](an-executor-killed-at-its-start.md)
- [An ignored alarm slowed every call](an-ignored-alarm-slowed-every-call.md)
- [A task with threads that ignored its timer never counted](an-ignored-timer-stalled-a-job.md)
- [An offer that met a bug could halt the sites again and again](an-offer-could-halt-sites-again-and-again.md)
- [An accepted job lost its jar at every site](an-open-job-lost-its-code.md)
- [A site deleted output from another federation's store](another-federations-store-was-scrubbed.md)
- [Large answers escaped the clients' limit](answers-were-charged-too-late.md)
- [Any new service on the machine discarded a task that had met a closed port](any-new-service-discarded-a-task.md)
- [An appended line stopped every correction](appended-line-stopped-corrections.md)
- [An archive that began inside a line was read as text](archive-appended-inside-a-line.md)
- [An audit followed a cancelled job, or another client's](audit-followed-the-wrong-job.md)
- [A prepared night and its audit had different result digests](audit-had-another-result-digest.md)
- [An audit takes the layout of a job with other options](audit-takes-another-commands-layout.md)
- [A backslash between backquotes is refused](backslash-in-backquotes-is-refused.md)
- [A bank's file with a hidden name was left out](bank-file-with-a-hidden-name.md)
- [A bank was not told of a rival correction](bank-was-not-told-of-a-rival-correction.md)
- [A correction could not be refilled after every disk was replaced](base-manifest-was-not-restored.md)
- [A test of a broken folder failed now and then](broken-folder-struck-nothing.md)
- [A broken link dropped out of a Hadoop job's total](broken-link-dropped-out-of-a-total.md)
- [Three ways in which a broken link still changes a driver's total](broken-links-that-still-pass.md)
- [A busy port ended systemd's restarts](busy-port-ended-the-restarts.md)
- [A task could not open its cached file for writing](cached-file-opened-for-writing.md)
- [A cached jar was not on a Hadoop task's class path](cached-jar-is-not-on-the-class-path.md)
- [A cached script could not be run](cached-script-is-not-executable.md)
- [Cancelling a streaming job left its background processes alive](cancel-left-processes.md)
- [A pattern of `case` was taken for a pipeline](case-pattern-taken-for-a-pipeline.md)
- [A changed input file froze every coordinator](changed-file-froze-coordinators.md)
- [`site check` passed a journal that `site run` refused](check-passed-a-refused-journal.md)
- [A restarted coordinator took a task's JVM for its engine](child-adopted-as-the-engine.md)
- [A job could halt every engine with a made-up outcome](child-halted-the-engine.md)
- [A job could report an attempt of another job](child-spoke-for-another-job.md)
- [A child's end cut a listing short](childs-end-cut-a-listing-short.md)
- [A driver that claimed its files one by one lost a link from its total](claimed-link-was-left-behind.md)
- [A jar's `classes/` was ignored](classes-folder-was-ignored.md)
- [The client's clock entered a query as a constant](clock-enters-a-query-through-a-constant.md)
- [Closing a client now and then logged a stack trace](closing-a-client-logged-a-panic.md)
- [A class that a Hadoop task loaded itself went on without a file](code-loaded-by-a-task.md)
- [Netting sets that were chosen to collide](colliding-netting-sets.md)
- [A colon in one file's name kept `prepare` from mapping the night](colon-in-a-name-stopped-prepare.md)
- [A repeat keeps the old paths that a combined split showed](combined-split-repeat-keeps-old-paths.md)
- [A combiner's lines were cut at the mapper's separator](combiner-cut-at-the-wrong-separator.md)
- [A comparison of intervals was refused](comparing-intervals-is-refused.md)
- [A compressed file without a suffix left map numbers unused](compressed-file-without-a-suffix.md)
- [A compressed part loses rows between quotes](compressed-or-named-part-loses-rows.md)
- [Each window of confirmations waited for credit](confirmations-waited-for-credit.md)
- [The console believed a file's time](console-believed-a-files-time.md)
- [The console called a failed night settled](console-called-a-failed-night-settled.md)
- [The console showed a bank as in that the newest correction lacked](console-forgot-a-dropped-bank.md)
- [One bank's bad files hid another's](console-hid-a-refused-bank.md)
- [The console's receipt has other bytes than `get` writes](consoles-receipt-has-other-bytes.md)
- [A copy of removed output could not be refilled](copy-of-removed-output-not-refilled.md)
- [Counter lines of a streaming command were lost](counter-lines-were-lost.md)
- [A driver's counters and settings were not Hadoop's](counters-and-settings-of-a-driver.md)
- [Counters from before the upgrade](counters-from-before-the-upgrade.md)
- [Counters filled an engine's heap](counters-in-the-engine.md)
- [Counters that were lost with their signers' disks](counters-lost-with-their-signers.md)
- [A file with CR line ends lost its rows after an open quote](cr-file-loses-rows-after-open-quote.md)
- [A quoted CRLF in the first row made a file unreadable](crlf-in-first-row-is-unreadable.md)
- [The nightly script could not correct a refused night](cron-could-not-correct-a-refused-night.md)
- [A daemon outlived its task](daemon-outlived-its-task.md)
- [A damaged page of Parquet was summed](damaged-parquet-page-is-summed.md)
- [The removal of a dataset halted every site](dataset-removal-halted-every-site.md)
- [Deflate that was appended to text dropped payments](deflate-appended-to-text.md)
- [Joined deflate with a small window dropped payments](deflate-with-a-small-window.md)
- [Three delays that stay](delays-that-stay.md)
- [`derive` said to refill a base that had been removed](derive-said-to-refill-a-removed-base.md)
- [A digest was remembered for a file that had been swapped](digest-remembered-for-a-swapped-file.md)
- [A distant client's `get` missed a removal](distant-get-missed-a-removal.md)
- [A distinct sum of doubles over a window never ended](distinct-sum-over-window-hangs.md)
- [A dotted name was taken for an upload](dotted-name-was-taken-for-an-upload.md)
- [Two stars in a table's path left files out](double-star-leaves-files-out.md)
- [Doubts about recovery](doubts-about-recovery.md)
- [Doubts about the night](doubts-about-the-night.md)
- [Doubts that were tried](doubts-that-were-tried.md)
- [A driver's download emptied its source](download-emptied-its-source.md)
- [A driver could not read its job's counters](driver-could-not-read-its-counters.md)
- [A Hadoop driver left out a part of a dataset that it looked for by a bare name](driver-missed-a-part-of-a-dataset.md)
- [A driver's rename overwrote a part](drivers-rename-overwrote-a-part.md)
- [A driver could delete what its repeat was reading](drivers-take-turns.md)
- [A driver's upload emptied its own input](drivers-upload-emptied-its-input.md)
- [A job was bound to the parts that a second driver had not yet deleted](drivers-with-two-homes-bind-a-part-of-the-files.md)
- [EBCDIC without digits passed for text](ebcdic-without-digits-passed-for-text.md)
- [An editor's lock stopped a driver's upload](editors-lock-stopped-an-upload.md)
- [Silence gave an empty log](empty-log-from-silence.md)
- [Empty partitions added to a streaming counter](empty-partitions-added-to-counters.md)
- [The end of a failed command's stderr was cut off](end-of-stderr-was-cut-off.md)
- [An engine ended while its next executor was starting](engine-ended-before-its-executor-came.md)
- [The engine kept a store that had been swapped or mounted over](engine-kept-a-replaced-store.md)
- [An engine kept a forgotten job through a rebuild](engine-outlived-a-rebuild.md)
- [The engine wrote to another site's store](engine-wrote-to-anothers-store.md)
- [Equal files could not be hashed on HDFS](equal-files-failed-on-hdfs.md)
- [Equal jobs stopped each other's tasks](equal-jobs-stopped-each-others-tasks.md)
- [Streaming keys with equal numbers came in another order than Hadoop's](equal-numbers-in-another-order.md)
- [A removal deleted another federation's equal result](equal-result-of-another-federation.md)
- [Passing errors used up the tries that the right result needed](errors-used-up-the-tries.md)
- [An executor could read the site's keys, and nothing said so](executors-that-can-read-the-keys.md)
- [Executors that Spark has set aside go unnoticed](executors-that-spark-set-aside.md)
- [Two exemptions turned the watch on `java.io` off](exemptions-turned-the-watch-off.md)
- [A command that exited with 255 was taken for killed](exit-255-was-no-signal.md)
- [A driver's own exit code counted as a success](exit-code-forgot-the-cleared-input.md)
- [A stage dies unseen in an exported function](exported-function-hides-a-dead-stage.md)
- [An extra field shifted a row of CSV](extra-field-shifts-a-row.md)
- [A failed rename to another disk had removed its target](failed-copy-left-no-target.md)
- [Failed runs outlived a rescue](failed-runs-outlived-a-rescue.md)
- [A failed stage of an earlier pipeline passed](failed-stage-of-an-earlier-pipeline.md)
- [A site whose whole store failed went on counting as a copy](failing-store-counted-as-a-copy.md)
- [Failed attempts kept their stack traces](failures-kept-their-stack-traces.md)
- [A client with a file from before `replace-key` blamed correct sites](file-from-before-a-new-key.md)
- [A Hadoop task went on without a file that only a document named](file-named-by-a-document.md)
- [A Hadoop task went on without a file that it named by a URI](file-named-by-a-uri.md)
- [A stripe key of varying length failed a sound job](first-field-failed-a-striped-job.md)
- [A part's first row was taken for a header](first-row-of-a-part-is-taken-for-a-header.md)
- [A flipped counter was certified, or stalled its job](flipped-counter.md)
- [Constants were computed by DuckDB's rules](folded-constants.md)
- [`from-job` needed more room than the whole result](from-job-needed-more-room-than-the-result.md)
- [A full state folder ended systemd's restarts](full-disk-ended-the-restarts.md)
- [A full queue refused a job with a deadline](full-queue-refused-a-deadline.md)
- [A lack of scratch space failed a query as a lack of memory](full-scratch-fails-a-query.md)
- [A striped job that fills the scratch disks is stalled for a while](full-scratch-stalls-a-striped-job.md)
- [`get` put the receipt among a running driver's data](get-beside-a-running-driver.md)
- [`get` confirmed another `get`'s bytes](get-confirmed-another-gets-bytes.md)
- [`get` gave up beside a ready holder](get-gave-up-after-wrong-bytes.md)
- [`get` gave up beside a ready holder](get-gave-up-beside-a-ready-holder.md)
- [`get --only` fetched an output that had been removed](get-only-served-removed-output.md)
- [`get` overwrote a result whose receipt it could not check](get-overwrote-another-result.md)
- [Going back to 0.1.0 put acknowledged results out of reach](going-back-voided-results.md)
- [Going back to the older release gave a wrong result](going-back-with-an-open-job.md)
- [A liar's guesses added up over the tasks that one fault spoiled](guesses-added-up.md)
- [A liar seconded a peer's flipped bit](guessing-an-error.md)
- [A gzip file that was appended to text was read as lines](gzip-appended-to-text.md)
- [A gzip file with a comment was refused](gzip-comment-was-refused.md)
- [A task ran `hadoop` by its path, and went on](hadoop-by-its-path.md)
- [Hadoop's own passwords reached every site](hadoops-passwords-reached-the-sites.md)
- [A killed driver left half of a deleted folder](half-deleted-folder-was-counted.md)
- [Half a file was settled once its marker was left out](half-file-beside-its-marker.md)
- [Half an upload was settled](half-upload-was-settled.md)
- [Half-written shuffle files stayed on the disks](half-written-shuffle-files-stayed.md)
- [A hard-link backup stopped a restart](hard-link-backup-stopped-a-restart.md)
- [A file that was hashed with other bytes counted as a copy](hashed-damage-counted-as-a-copy.md)
- [A site signed for a delivery that HDFS had only in memory](hdfs-delivery-was-signed-for-unsynced.md)
- [A full folder of HDFS stopped all input](hdfs-folder-of-indexes-filled.md)
- [A header with a year was read as a row](header-with-a-year-was-a-row.md)
- [Headers in many files failed the statements](headers-failed-the-statements.md)
- [A Hadoop command uploaded at the normal priority](high-driver-uploaded-at-normal.md)
- [A high query waited for a low query's schema job](high-query-waits-for-a-low-schema-job.md)
- [A holder that sends slowly](holder-that-sends-slowly.md)
- [Six holes in the rule for a driver's files](holes-in-a-drivers-shared-disk.md)
- [One huge file halted every engine](huge-file-halted-engines.md)
- [A hung DataNode held up a site's decisions](hung-datanode-held-up-decisions.md)
- [A hung `prepare` held every core](hung-prepare-held-every-core.md)
- [An idle appender made sound sites say `needs input`](idle-appender-passed-for-a-lost-copy.md)
- [Signals that a task ignores still changed some calls](ignored-signals-showed-in-rare-calls.md)
- [A mapper's input file was no URI](input-file-was-no-uri.md)
- [On HDFS a dataset was lost at every site, while each said `ready`](input-lost-with-its-datanodes.md)
- [An INT96 timestamp overflowed into another year](int96-overflowed-into-another-year.md)
- [A default in the job's jar beat the file that was shipped to override it](jar-default-beats-shipped-file.md)
- [The `classes/` of a job's jar is not unpacked](jars-classes-folder-is-not-unpacked.md)
- [The jars in a job's `lib/` lost their names](jars-in-lib-lost-their-names.md)
- [The Java client could not fetch a folder with an accent in the C locale](java-client-crashed-in-the-c-locale.md)
- [The Java client threw exceptions that it does not document](java-client-threw-other-exceptions.md)
- [Java code hid a refused write](java-code-hid-a-refused-write.md)
- [A driver's `java.io` destroyed files that a cluster would have kept](java-io-destroyed-closed-files.md)
- [A driver's `java.io` missed a local file that its default file system had cleared](java-io-missed-a-cleared-file.md)
- [Only a JVM's first Hadoop task found the job's JDBC driver](jdbc-driver-is-lost-after-the-first-task.md)
- [A job was bound after its input was deleted](job-bound-after-its-input-was-deleted.md)
- [`mapreduce.job.classloader` lets a jar replace Hadoop's classes](job-classloader-lets-a-jar-replace-hadoop.md)
- [A job that was open during an upgrade got a wrong result](job-open-during-an-upgrade.md)
- [A job that had passed a waiting one was suspended](job-that-passed-was-suspended.md)
- [Jobs filled the scratch disks together](jobs-filled-the-scratch-disks-together.md)
- [`jobs` lists nothing in a pipeline](jobs-in-a-pipeline-lists-nothing.md)
- [Jobs that shared a JVM could lock the same object](jobs-shared-a-lock.md)
- [`--json` dropped the client's warnings](json-dropped-warnings.md)
- [A JSON key in another case was read as NULL](json-key-in-another-case-read-as-null.md)
- [The test of the limit on kept outputs failed now and then](kept-outputs-test-raced.md)
- [Sites took a new federation file that voided a receipt](key-change-voided-a-receipt.md)
- [A killed driver left its input in the trash](killed-driver-left-its-input-in-the-trash.md)
- [A large part could not be fetched](large-part-could-not-be-fetched.md)
- [Large parts were never restored](large-parts-were-never-restored.md)
- [A file's last CR was dropped](last-lone-cr-was-dropped.md)
- [A lasting refusal of a dataset exited with 4](lasting-refusal-of-a-dataset-exited-4.md)
- [A start before the store's disk was mounted ended systemd's restarts](late-disk-ended-the-restarts.md)
- [A link that a bank added later made every site give a dataset up](late-link-hid-a-dataset.md)
- [A command with only a later job of its ID passed for a repeat](later-job-alone-passed-for-a-repeat.md)
- [A name in Latin-1 held up adopt](latin1-name-held-up-adopt.md)
- [A lazy output had empty parts](lazy-output-had-empty-parts.md)
- [A lazy output ignored the separator that its task had set](lazy-output-ignores-a-tasks-separator.md)
- [Leads about the client](leads-about-the-client.md)
- [Another user's lock refused a revocation](left-lock-refused-a-revocation.md)
- [A mapper was told the decoded length of its compressed file](length-of-a-compressed-split.md)
- [One liar exhausted a coordinator's heap](liar-fills-the-heap.md)
- [A liar could have the stripes cut from a few lines](liar-shrank-the-sample.md)
- [A liar stopped every submit by trickling a manifest](liar-that-trickles-a-manifest.md)
- [A liar hung the client with colliding hash codes](liar-with-colliding-hash-codes.md)
- [A coordinator's limits exceeded its heap](limits-exceeded-the-heap.md)
- [Very long lines ran out of memory](lines-longer-than-the-heap.md)
- [Lines vanished in a skippable frame](lines-that-vanished-in-a-format.md)
- [A link swapped into a deletion destroyed a file outside the store](link-swapped-into-a-deletion.md)
- [A power cut could take the target of a delivered link](link-whose-target-was-not-synced.md)
- [Forms of SQL that the guide lists were refused](listed-sql-forms-were-refused.md)
- [A listing could be raced with a link, and show files outside the store](listing-raced-with-a-link.md)
- [A command listed its folder, and went on without a file](listing-that-missed-a-file.md)
- [The backup of a running site was refused by every rebuild](live-backup-blocked-the-rebuild.md)
- [A live backup had the signs, but not the parts](live-backup-had-the-signs-but-not-the-parts.md)
- [A long condition crashed the client](long-condition-crashes-the-client.md)
- [A long list was cut off](long-list-was-cut-off.md)
- [A long sourced file fails its job](long-sourced-file-fails-the-job.md)
- [A site whose HDFS had lost its blocks could not be refilled](lost-blocks-could-not-be-refilled.md)
- [Small jobs passed their traffic floor after many faults](lost-messages-passed-the-floor.md)
- [A repair that was lost still filled its gap](lost-repair-filled-a-gap.md)
- [`mapreduce.map.input.file` was set where Hadoop leaves it out](map-input-file-was-set.md)
- [A mapper took every file for the other side of a join](mapper-did-not-know-its-file.md)
- [A correct mapper that ended in a loop failed](mapper-that-ended-in-a-loop.md)
- [After its input came back, a site ran one map every two seconds](maps-crawled-after-input-came-back.md)
- [The mark of a generated file passed to its successor](mark-passed-to-another-file.md)
- [A maze of links hung every listing](maze-of-links.md)
- [A streaming key that lacked a field was sorted as zero](missing-key-field-sorted-as-zero.md)
- [Moving unexplained output away hides journals that came from a backup](moved-output-hid-old-journals.md)
- [A store that was moved with Hadoop's tools was called another federation's](moved-store-was-called-foreign.md)
- [A command went on without a file whose name it had computed](name-computed-by-a-command.md)
- [The names that say whether a request came in time were not counted against the heap](names-of-requests-were-not-counted.md)
- [A store refused the names of uploaded files](names-that-a-store-refused.md)
- [A new key voided a site's copies](new-key-voided-every-copy.md)
- [Nine correlated subqueries were refused](nine-subqueries-are-refused.md)
- [A site in the group `nogroup` ran no streaming task](nogroup-ran-no-streaming-task.md)
- [A part of only NULLs lost its rows](null-only-part-loses-its-rows.md)
- [Maps were not numbered as in Hadoop](numbers-of-maps.md)
- [An offset with seconds fails a query](offset-with-seconds-is-refused.md)
- [Output of an earlier release stayed at one copy](old-output-could-not-be-recomputed.md)
- [One dispute at a time kept every standby from starting](one-dispute-at-a-time.md)
- [One odd key put all work into one stripe](one-odd-key-emptied-the-stripes.md)
- [A site with one sound machine could not vote by itself](only-steady-machine.md)
- [On HDFS one abandoned upload made a site lose a whole dataset](open-file-hid-a-dataset.md)
- [On HDFS a file that its writer had not closed passed for lost](open-file-passed-for-lost.md)
- [Output that was away for a moment passed for lost for an hour](output-was-lost-for-an-hour.md)
- [A repeat took the parts from under a running driver](overlapping-drivers.md)
- [A format's own splits read an archive as lines](own-splits-read-an-archive-as-lines.md)
- [A site that was handed its own statement never sent it](own-statement-handed-back.md)
- [Valid lines with packed fields stopped the night](packed-fields-stopped-the-night.md)
- [A padded dash was a decimal zero](padded-dash-is-decimal-zero.md)
- [Bash replaced a parameter](parameter-that-bash-replaced.md)
- [A column was dropped for the case of its name](parquet-column-is-dropped-for-its-case.md)
- [Whether Parquet's integers are widened depends on the files' names](parquet-widening-depends-on-names.md)
- [A scrub counted a part that a power cut could still take](part-counted-before-its-sync.md)
- [A job committed with a part that no site held](part-lost-before-the-commit.md)
- [A part of empty objects was read as NULLs](part-of-empty-objects-reads-as-nulls.md)
- [A ready site had a part on one disk](part-on-one-disk.md)
- [A part whose lines end in CR is read as one row](part-with-cr-is-one-row.md)
- [A passing outage let a former removal in](passing-outage-let-a-former-removal-in.md)
- [A client that was paused called a committed job stalled](paused-client-saw-a-stall.md)
- [A named pipe in a file's place hung the hashing of its folder](pipe-swapped-for-a-file.md)
- [A stage died unseen after a trap was reset](pipeline-after-a-reset-trap.md)
- [A stage died unseen inside `bash -c`](pipeline-in-an-inner-shell.md)
- [A plan that required `max.rejected` was judged by the default](plan-that-required-the-limit.md)
- [A mapper's plug-in saw a shortened path](plug-in-saw-a-shortened-path.md)
- [The model of power cuts replayed threads out of order](power-cut-model-replayed-threads-out-of-order.md)
- [A power cut took an adopted file that its writer still had open on HDFS](power-cut-took-an-open-delivery.md)
- [A prepared layout made the sites refuse the job](prepared-layout-refused.md)
- [Probes were announced in the other stripes](probes-were-announced-in-other-stripes.md)
- [`prune` removed a dataset that a job had begun to read](prune-removed-a-dataset-in-use.md)
- [`prune` trusted the client's clock](prune-trusted-the-clients-clock.md)
- [The simulation never refilled the dataset that it prunes](pruned-dataset-was-never-refilled.md)
- [A late purge deleted a dataset that had just been put](purge-of-a-reused-upload.md)
- [A purge took the repairs of a dataset that stayed](purge-took-another-datasets-repairs.md)
- [A sound machine stayed in quarantine beside machines that could not work](quarantine-outlasted-bad-machines.md)
- [A quarantine outlasted the site's other machines](quarantine-outlasted-full-disks.md)
- [A query's error differed between heaps](query-error-differed-between-heaps.md)
- [After `prune`, the repeat of a query was refused](query-repeat-refused-after-prune.md)
- [Quotes in a job's parts swallowed rows](quotes-in-job-parts-swallow-rows.md)
- [The sample for the ranges showed splits that did not exist](range-sample-showed-false-splits.md)
- [Queries and Hadoop's readers of text did not get the file in a zip](raw-input-kept-a-zip-closed.md)
- [A driver that only read was said to have removed files](reader-was-said-to-remove-files.md)
- [A site that was rolled back was ready without its input](ready-after-a-rollback.md)
- [An engine whose scheduler started nothing stayed ready](ready-but-starting-nothing.md)
- [A site called itself ready because time had passed](ready-by-the-clock.md)
- [A site with a new disk was ready without its input](ready-without-its-input.md)
- [A store that 0.1.0 had run last passed for whole](rebuild-after-going-back.md)
- [A rebuild forgot which jobs an earlier release had computed](rebuild-forgot-which-jobs-are-old.md)
- [A rebuild from backups did not wait for the one current store](rebuild-from-backups.md)
- [A rebuild with a former federation's file forgot names](rebuild-with-a-former-file.md)
- [A Hadoop driver found the receipt among its output](receipt-among-a-drivers-output.md)
- [The engine kept a record of each retry](records-of-retries-grew.md)
- [`refill` called a damaged correction intact](refill-called-a-rotten-correction-intact.md)
- [Refill called a whole copy lacking](refill-called-a-whole-copy-lacking.md)
- [`dataset refill` skipped datasets that the site had lost](refill-skipped-lost-datasets.md)
- [A refill waited for a high job that had no task at its site](refill-waited-at-an-idle-standby.md)
- [On a default HDFS, a refill waited 45 s for every intact dataset](refill-waited-for-every-old-dataset.md)
- [A site forgot what a failed refill had found](refills-findings-were-not-kept.md)
- [A `hadoop` command that was refused had bound its input](refused-driver-bound-its-input.md)
- [A refused job could be bound later](refused-job-offered-again.md)
- [A refused priority exited as if there were no answer](refused-priority-exited-as-no-answer.md)
- [A refused removal was offered again](refused-removal-offered-again.md)
- [A refused `output rm` had removed some outputs](refused-removal-removed-some.md)
- [A refused rename had already removed its target](refused-rename-removed-its-target.md)
- [A site wrote to a store that it had refused, and signed for datasets in it](refused-store-was-still-signed-for.md)
- [A command hid a refused write that no trial met](refused-write-of-a-command.md)
- [A remainder beside two spellings of a cast is refused](remainder-beside-two-spellings-of-a-cast.md)
- [A remainder by a decimal zero was NaN](remainder-by-zero-is-nan.md)
- [A liar could have a removal take effect at any later time](removal-never-expired.md)
- [A removed base kept its disk space after its last correction was removed](removed-base-kept-its-disk-space.md)
- [Removing a superseded correction raised a false alarm](removed-correction-raised-a-false-alarm.md)
- [Removed output came back with an older store](removed-output-returned-with-a-store.md)
- [A driver's rename to another disk was cut short](rename-to-another-disk-was-cut-short.md)
- [A renamed output had no `part-m-` files](renamed-output-had-no-parts.md)
- [A renamed temporary file stalled the night](renamed-temporary-file-stalled-the-night.md)
- [A site that had repaired a chunk could not sign for a correction](repaired-site-could-not-sign-a-correction.md)
- [A repeat after an upgrade was a conflict](repeat-after-an-upgrade.md)
- [A Hadoop command could not be repeated without its upload](repeat-after-the-upload-was-removed.md)
- [The repeat of a driver counted files twice, or not at all](repeat-counted-files-and-their-successors.md)
- [A Hadoop command in another folder got the first folder's records](repeat-from-another-folder-keeps-old-paths.md)
- [The repeat of a killed driver put back too much](repeat-put-back-too-much.md)
- [A repeated `adopt` was called a bad request](repeated-adopt-was-refused.md)
- [A repeated job lost its correction](repeated-job-lost-its-correction.md)
- [Replicas on a dead DataNode counted for `ready`](replicas-on-a-dead-datanode.md)
- [A reserved word as a name or a pattern let a stage fail unseen](reserved-word-hid-a-stage.md)
- [A restore in place went unnoticed](restore-in-place-went-unnoticed.md)
- [A job that resumed had forgotten its peers' claims](resumed-job-forgot-claims.md)
- [Every retry left a shuffle on the disk](retries-left-their-shuffles.md)
- [Retries that the coordinator never saw](retries-that-the-coordinator-never-saw.md)
- [A returning site's removal hit a new dataset of the same name](returning-site-removed-a-new-dataset.md)
- [A correction held a whole shuffle on full disks](reused-shuffle-filled-the-disks.md)
- [Two changes of the federation's file at once lost one](revocation-could-be-lost.md)
- [A revoked client's cancellation left a finished job without an outcome](revoked-cancellation-stranded-a-job.md)
- [A revoked client's open calls went on](revoked-clients-calls-went-on.md)
- [A site with a lost disk passed over a revoked client's open name](revoked-value-was-no-proof.md)
- [A class that was rewritten behaved otherwise than on Hadoop](rewritten-class-differed.md)
- [A rollback that no answering peer exposed](rollback-that-no-answering-peer-exposed.md)
- [Root could not submit another user's private jar](root-could-not-plan-a-users-jar.md)
- [An upload to S3 never ended if a name had a control character](s3-could-not-list-a-control-character.md)
- [On some S3 servers nothing was ever deleted](s3-deleted-nothing.md)
- [A delivery to S3 with a control character in its key held up the listing](s3-delivery-with-a-control-character.md)
- [An object whose key is no path was left out of a dataset](s3-key-that-is-no-path.md)
- [An S3 object whose key leads to a folder was left out](s3-key-that-leads-to-a-folder.md)
- [One object's key stopped every coordinator](s3-key-that-led-back-up.md)
- [An object that was named as a folder's marker was left out of a dataset](s3-marker-that-held-data.md)
- [Reading from S3 exhausted the engine's heap](s3-reads-exhausted-the-heap.md)
- [Short pages of an S3 listing hid a site's files](s3-short-pages-hid-files.md)
- [A sample had too many counters](sample-had-too-many-counters.md)
- [A lab with a sandboxed engine ran no streaming task](sandboxed-lab-ran-no-streaming-task.md)
- [A sealed mark stopped a driver that generates its input](sealed-mark-stopped-a-generator.md)
- [The second of two corrections could not be refilled](second-correction-not-refilled.md)
- [A streaming job sent the secret of one account](secret-of-one-account-was-sent.md)
- [Two ways to a site's secrets were left open](secrets-that-a-job-could-read.md)
- [A mapper or reducer that drives itself got another context](self-driving-tasks-got-another-context.md)
- [The service could not start after the documented restore](service-needed-the-state-folder.md)
- [A Hadoop job's own setting was dropped](setting-dropped-by-its-prefix.md)
- [A shipped file named `cat` filtered every output](shipped-cat-rewrote-the-output.md)
- [A shipped `hadoop` removed the stand-in from `HADOOP_HOME`](shipped-hadoop-emptied-hadoops-home.md)
- [A short archive passed for the last field](short-archive-passed-for-a-last-field.md)
- [A short hidden file no longer stopped a settlement](short-hidden-file-passed.md)
- [Input that was away for seconds stayed lost for an hour](short-outage-lasted-an-hour.md)
- [A short pause earned a site a demerit](short-pause-earned-a-demerit.md)
- [A short text passed for EBCDIC](short-word-passed-for-ebcdic.md)
- [A shuffle service was never probed](shuffle-service-is-never-probed.md)
- [Preparing another job cleared the settlement's refusal](side-job-cleared-a-refusal.md)
- [A signer can delete its parts after its audit](signer-deletes-after-its-audit.md)
- [A site hung up on a slow download](site-hung-up-on-a-slow-download.md)
- [A site that was down for two changes of a key was locked out](site-that-missed-two-key-changes.md)
- [A site went on blaming a store that was back](site-went-on-blaming-its-store.md)
- [Sites that could not recompute](sites-that-could-not-recompute.md)
- [A decision that a returning site left out did harm later](skipped-decision-stayed-in-the-store.md)
- [A slow answer was taken for "no"](slow-answer-taken-for-no.md)
- [A slow link was taken for stalled sites](slow-link-taken-for-stalled-sites.md)
- [A slow outcome was taken for a running job](slow-outcome-taken-for-a-running-job.md)
- [A slow client called a repeat a new job](slow-repeat-was-called-new.md)
- [A slow restore outlasted the site's check](slow-restore-outlasted-its-check.md)
- [Beside one faulty site, a sound but slow one stopped every removal and cancellation](slow-site-beside-a-fault-stopped-removals.md)
- [A slow uplink was taken for dead sites](slow-uplink-taken-for-dead-sites.md)
- [A small correction was lost at every site, while each said `ready`](small-gap-counted-as-a-copy.md)
- [Two kinds of sound job failed for good](sound-input-fails-the-job.md)
- [Sound numbers in Parquet and JSON were refused](sound-numbers-were-refused.md)
- [A sourced file with a pipeline loses its name](sourced-file-loses-its-name.md)
- [Spark's UI dumps the engine's threads](spark-ui-dumps-threads.md)
- [A machine that was sound again stayed unheard](spent-guesses-stalled-a-job.md)
- [A mapper could not unwrap its split](split-was-not-wrapped.md)
- [A last stage failed unseen in an argument of a tested command, or in `eval` and `source`](stage-in-a-tested-argument.md)
- [A stage failed unseen in the background, or in a subshell](stage-that-failed-unseen.md)
- [A stale federation file looked like faulty sites](stale-federation-file.md)
- [A stale half upload unsettled payments](stale-half-upload-unsettled-payments.md)
- [A job stood still, and said that it was running](stall-without-a-reason.md)
- [A stalled job kept sending](stalled-job-kept-sending.md)
- [Stalled jobs blocked the queue](stalled-jobs-blocked-the-queue.md)
- [Stalled jobs gave a liar time](stalled-jobs-gave-a-liar-time.md)
- [A standby started beside a site that was only slow](standby-beside-a-slow-site.md)
- [A status merged two counters](status-merged-two-counters.md)
- [`site stop` left an engine running](stop-left-the-engine.md)
- [`site stop` missed a coordinator whose state was gone](stop-missed-a-coordinator-without-state.md)
- [Without a pid file, `site stop` ended only the engine](stop-without-a-pid-file.md)
- [A stopped client left a whole result in the temporary folder](stopped-client-left-temporary-files.md)
- [A stranger at Spark's ports could fill the logs and 2 GB of buffers](strangers-at-sparks-ports.md)
- [Stray output stopped an upgrade for good](stray-output-stopped-an-upgrade.md)
- [A streaming job cut files that Hadoop leaves whole](streaming-cut-whole-files.md)
- [A streaming job's repeat was refused for its partitions](streaming-repeat-refused-for-its-partitions.md)
- [A stripe key that narrowed the line lost lines](stripe-key-narrowed-the-line.md)
- [Stripes bypassed an overridden `map`](stripes-bypassed-map.md)
- [Stripes changed a user's result](stripes-changed-a-users-result.md)
- [The number of stripes decides whether counters fit](stripes-decide-whether-counters-fit.md)
- [A sum of doubles depended on the splits](sum-of-doubles-depended-on-the-splits.md)
- [A superseded result was called current](superseded-result-called-current.md)
- [The system class loader lacked a Hadoop job's jar](system-class-loader-lacks-the-jobs-jar.md)
- [Takeovers made a striped job too large for its turn](takeovers-outgrew-a-turn.md)
- [tar failed at a site that runs as root](tar-failed-for-root.md)
- [A Hadoop task did not start under a path with an equals sign](task-did-not-start-under-an-equals-sign.md)
- [A task learnt its folder unnoticed, and a repeat kept the old one](task-learnt-its-path-unnoticed.md)
- [A task could call any service of the site's on a Unix socket](tasks-reached-the-sites-sockets.md)
- [Tests waited for a stranger that had an ended process's number](tests-waited-for-a-stranger.md)
- [The next executor deleted the prepared maps](the-next-executor-deleted-prepared-maps.md)
- [The slices' sample failed a correct map](the-sample-failed-a-map.md)
- [A thread that was made during a submit never read copies](thread-of-a-submit-read-no-copies.md)
- [A driver that submits from threads could not be repeated](threads-of-a-driver-could-not-repeat.md)
- [Three loops beside a stalled job](three-loops-beside-a-stall.md)
- [The hourly tidying exhausted the coordinator's heap](tidying-exhausted-the-heap.md)
- [One map's time zone stayed for the next](time-zone-leaks-between-maps.md)
- [TIMESTAMPTZ read a day as a year](timestamptz-reads-day-as-year.md)
- [A task's TMPDIR was too long for a socket](tmpdir-was-too-long-for-a-socket.md)
- [A job with too many counters killed every coordinator](too-many-counters.md)
- [Two sites restored an old job's counters for ever](too-many-old-counters.md)
- [After a rebuild from live backups, a new job inherited another's outcome](torn-backup-bound-a-stale-decision.md)
- [A command that made many files crawled](trace-was-read-in-quadratic-time.md)
- [Transfers ignored the timeout](transfers-ignored-the-timeout.md)
- [`try` left out a link whose target was away](try-skipped-a-broken-link.md)
- [Two machines of a bank raced for a name](two-machines-of-a-bank.md)
- [Two sites with one store counted one disk as two copies](two-sites-shared-a-store.md)
- [A job that could never be bound kept its other datasets from being pruned](unbindable-job-kept-its-datasets.md)
- [A file that was delivered again with other bytes counted as a copy](unread-redelivery-counted-as-a-copy.md)
- [A file that the site could not read counted as a copy](unreadable-input-counted-as-a-copy.md)
- [A task went on without a file that was not shipped](unshipped-files.md)
- [An upgrade stranded a dataset of many files](upgrade-stranded-a-dataset.md)
- [After the upgrade, a site kept removed output for an hour and called it another federation's](upgraded-site-kept-removed-output.md)
- [UTF-16 that was appended to a text passed in streaming jobs](utf16-appended-passed-in-streaming.md)
- [Valid lines were taken for tar](valid-lines-taken-for-a-format.md)
- [`verify` accepted a renamed part](verify-accepted-a-renamed-part.md)
- [`verify` accepted an empty lazy part that was added or removed](verify-ignored-an-empty-lazy-part.md)
- [Votes outweighed small maps](votes-outweighed-small-maps.md)
- [The engine's supervisor and a streaming task could wait for a stranger](waits-for-a-reused-number.md)
- [The watch on `java.io` refused sound drivers, and replaced a user's file](watch-on-java-io-refused-sound-drivers.md)
- [A whole file was taken for a temporary one](whole-file-was-taken-for-a-temporary-one.md)
- [A wide decimal of Parquet was garbage](wide-parquet-decimal-is-garbage.md)
- [Wide rows made a query run out of memory](wide-rows-exhaust-a-query.md)
- [Windows and choices over wide rows ran out of memory](windows-over-wide-rows-ran-out-of-memory.md)
- [A wiped site was never ready beside a stalled job](wiped-site-beside-a-stalled-job.md)
- [A wiped site sought deleted manifests for ever](wiped-site-sought-deleted-manifests.md)
- [A WITH that held a correlated subquery was refused](with-and-exists-is-refused.md)
- [A task's search missed the settings that were withheld](withheld-settings-were-missed.md)
- [A write through a memory map kept a file's stamp](write-through-a-memory-map.md)
- [A file that ended in zeros was settled](zero-filled-file-was-settled.md)
- [A table with zeros between its fields was called UTF-16](zero-separated-table-was-called-utf16.md)
- [In a query's cast, one row's zone shifted the next](zone-in-a-cast-shifts-the-next-row.md)
- [One row's zone shifted the next](zone-of-one-row-shifts-the-next.md)
