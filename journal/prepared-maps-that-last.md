# How do prepared maps survive a restart?

Date: 2027-01-10
Status: Stands.
Problem: After an engine's restart a prepared night reused 0 of 294 maps, and took 2.3 times as long.
Options: A label with each output on its machine; one list at the driver.
Result: One list at the driver. `RestartedEngineTest` reuses every map after two kills. A prepared night then took 1.9 s for 1.4.

With labels, a new engine learns everything from its executors. But a map may lose a vote while its machine is away, so the driver would need a durable list of voided outputs as well, and would never know when to shorten it.
A list of what may be reused needs no second one: removing the file voids everything at once, takes no space on a full disk, and costs one sync. The price is that a crash just after a dispute loses all prepared maps, until the next list is written half a second later.

The list is tied to the sizes and times of the engine's jars, which is stricter than a compute version, and so also covers any dictionary in the code.

## On a lab

Four sites of two workers, on a host with a load of 55. Times are from the binding to the receipt, and every answer was right.

| Case | Seconds | Without it | |
|---|---|---|---|
| 2 GiB; one site's engine is killed 25 s after `prepare` | 1.9 | 1.4 | All 984 maps were reused. One run |
| 1 GiB in 96 preparations | 1.3, 1.3, 1.3 | 1.5, 1.3, 1.4 | All maps were reused, from memory. Reading them from many small files, after a restart, was not timed |
| 2 GiB; one site has lost its list | 4.0 | 1.4 | Its scan ended before a standby was due. One run |
| 1 GiB; the same, and its maps are delayed so that its scan would take 220 s | 10.5 | 1.4 | Standbys began at 9.4 s, at normal priority. One run |

A preparation used to keep its maps only at its end. It now also does every five minutes. Keeping each file's at once would have the machines write them out during every scan, on the disks that set its pace.

## A restart during the night

Two things still made a restart cost a scan, if it came during the job or before a takeover.

- **Set-aside records were not kept**, since they double what a preparation writes. They now follow the outputs to the disk, while the site is quiet. The last engine may have made a map from the same records, and a site with one machine would take the second result for a confirmation.
  So such a map is reported as reused.
- **The coordinator asks for the job again before the executors are back**, and a map whose output is away reads its input. A new engine now waits while its machines keep joining: 20 s for the first, and 5 s for each next.

On a lab with a dark site (2.1 GiB, two machines a site, one run), a survivor's engine was killed just after the binding. Seven seconds later it had reused all 141 maps, and its takeover's 47 then took 0.4 s, from the records. A coordinator's restart ran no map again.
A restart still costs a scan in a job that was not prepared, or before the outputs have reached the disk.
