# Alert rules for Prometheus. Scrape every site's console under the job name "quorate".
# "page" is worth waking someone for; "ticket" can wait until morning. alerts-test.yml checks each rule.
groups:
  - name: quorate-jobs
    rules:
      - alert: QuorateJobStalled
        # A site that hears no other sees every job as stalled. That is its own trouble, and has its own alert.
        expr: max by (job_id) (quorate_job_stalled == 1 and on (instance) quorate_sites_heard > 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Job {{ $labels.job_id }} is stalled. `quorate explain {{ $labels.job_id }}` says why."

      - alert: QuorateJobWillBeLate
        # By the most hopeful site: one that lags behind the votes must not wake anyone.
        expr: min by (job_id) (quorate_job_expected_timestamp_seconds - quorate_job_deadline_timestamp_seconds) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Job {{ $labels.job_id }} will miss its deadline by {{ $value | humanizeDuration }} at this pace."

      - alert: QuorateJobQuiet
        # A job that hangs near its end is never expected late, and takes a long time to count as stalled.
        expr: time() - max by (job_id) (quorate_job_last_vote_timestamp_seconds) > 15 * 60
        labels: {severity: page}
        annotations:
          summary: "No site has voted on job {{ $labels.job_id }} for {{ $value | humanizeDuration }}."

      - alert: QuorateJobFailed
        expr: time() - max(quorate_last_end_timestamp_seconds{state="failed"}) < 15 * 60
        labels: {severity: page}
        annotations:
          summary: "A job has failed. `quorate jobs` says which, and `quorate logs ID` why."

      - alert: QuorateNothingCommitted
        # For a nightly job. It is the only rule that notices a job that was never submitted.
        expr: time() - max(quorate_last_end_timestamp_seconds{state="committed"}) > 25 * 3600
        labels: {severity: page}
        annotations:
          summary: "No job has committed for over 25 hours. Check what submits them."

      - alert: QuorateTrafficOverBound
        expr: sum by (job_id) (quorate_job_sent_bytes) > max by (job_id) (quorate_job_traffic_bound_bytes)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The sites have sent each other more for job {{ $labels.job_id }} than its bound allows."

  - name: quorate-sites
    rules:
      - alert: QuorateNoQuorum
        expr: max(quorate_sites_heard) < max(quorate_sites_quorum)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Too few sites hear each other for any job to begin or commit."

      - alert: QuorateCoordinatorDown
        expr: up{job="quorate"} == 0 or quorate_core_answers == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The coordinator at {{ $labels.instance }} is down or stuck. Its log says why."

      - alert: QuoratePeerAbsent
        expr: max by (peer) (quorate_peer_absent == 1 and on (instance) quorate_sites_heard > 1)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Site {{ $labels.peer }} is silent or cannot compute, which uses up a fault. Call its operator."

      - alert: QuorateSiteNotReady
        expr: quorate_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not ready. Its /ready says what it waits for."

      - alert: QuorateHeapFilling
        # A coordinator keeps about 1 KB for every job there has been, and more for each dataset and each output under repair.
        expr: quorate_heap_kept_ratio > 0.5 or quorate_heap_names_ratio > 0.8
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The heap at {{ $labels.instance }} is filling. Raise -Xmx in QUORATE_SITE_OPTIONS, and restart it."

      - alert: QuorateJournalSlow
        # Every vote waits for a sync, so no priority helps. See journal/one-queue.md.
        expr: rate(quorate_journal_sync_seconds_sum[5m]) / rate(quorate_journal_sync_seconds_count[5m]) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The journal at {{ $labels.instance }} syncs slowly, which delays every job. Keep its state folder on a disk that no task writes to."

      - alert: QuorateMachinesFailing
        expr: quorate_machines_failing > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} machines at {{ $labels.instance }} cannot run a task. `quorate sites` says why."

      - alert: QuorateMachinesInQuarantine
        expr: quorate_machines_quarantined > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} in quarantine at {{ $labels.instance }}. Check their hardware before you release them."

  - name: quorate-data
    rules:
      - alert: QuorateDeliveryNeedsAttention
        expr: max by (root, expected, state) (quorate_delivery_state{state=~"late|refused|after_close|unknown"}) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Delivery {{ $labels.expected }} under {{ $labels.root }} is {{ $labels.state }}. A console's Deliveries page names the files."

      - alert: QuorateOutputShortOfCopies
        expr: max(quorate_outputs_short) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "A committed result has fewer than f+1 copies. Take no site down; `quorate sites` says which."

      - alert: QuorateDatasetShortOfHolders
        expr: min by (dataset) (quorate_dataset_holders) < 2 * scalar(max(quorate_faults_tolerated)) + 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Dataset {{ $labels.dataset }} is at too few sites for a job on it to survive an outage."
