# The target-shaped night after one scan

**Question.** The simulation gives 260, 281 and 288 s without a fault, with a site dark and with garbage. Do real disks agree, and what does a prepared night take?
One machine cannot say: the setting needs sixteen capped disks and page caches, and 200 GB.
