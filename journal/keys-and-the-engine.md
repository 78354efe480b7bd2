# Keeping a site's keys from its engine

## The problem

The engine was never handed the keys, and we had called that enough. But it has the coordinator's user. A one-line streaming job, on a site that ran
as an ordinary user under systemd, got this far:

| The job tries | Without a sandbox | In it |
|---|---|---|
| To read `identity.toml` | Both private keys | No such file |
| To open the coordinator's `/proc/PID/mem` | Opens | Permission denied |
| `jcmd` on the coordinator | Attaches | Finds no socket |
| To signal the coordinator | Can | Can |

That kernel has no Yama, which stops the second line on some distributions. Stolen keys are worse than a wrecked store: they sign for the site
after the job's author has been revoked, and one job takes those of f+1 sites.

## The options

Only the last was built.

| | |
|---|---|
| A passphrase, a descriptor, or systemd's credentials | Hides the file and not the memory. Closing `/proc` and attach as well would leave the site's file, and SQLite's library in `state`, for the job to rewrite |
| Start the engine as another user, through `sudo` | The coordinator must signal it, read its token and share a store with it: a rule for `sudo`, groups and masks, and no `NoNewPrivileges` |
| A second service for the engine | The coordinator could no longer replace a hung engine |
| A script around `unshare` and `mount` | No new package, but a sandbox of our own making |
| **Bubblewrap** | One package and no privilege. The user stays, so signals, adoption and the store work as before, and a user namespace cannot trace its parent's processes |

It shows a list of folders, where it could have hidden a list. The guide itself leaves former keys in a second folder, which no list of ours would have named.
A site that asks for the sandbox and cannot have it does not start; falling back would have been the silent kind of failure. The lab goes without, since its faults reach the engine through files.

## The coordinator as the job's deputy

Hiding the keys was not enough. The job can write to the store, and the coordinator serves what is there: a download is streamed before its digest is known to be
wrong. So a link in the place of a part would have sent the keys to a client. This came from reading, and was not run as an attack. A check of the path loses a race
against a job that flips the link, so reads go down from the store's top with `openat` and follow nothing (`Fence`). Writes are only checked, since Java has no such call
to make a folder. Tasks open files as before, and pay nothing.

## Under systemd

The unit had only been verified. `scripts/check-systemd` ran it in a minimal Debian 12 under `systemd-nspawn`, and the first run failed for a reason that no lab could show: the
container's name had no address, and Spark looks it up even for an engine on loopback. An embedded engine is now told its address. After that all held:
the start, adoption after SIGKILL, the stop, and no loop on a refused start. `OOMPolicy=continue` comes from reading the manual, and was not provoked.

A second run, at `8757f07`, stopped at the first command. The launcher's class archive could not be made on that host, and the launcher then tried to empty a file that the JVM
had left read-only. Root may do that, and every test runs as root. With that mended, all held again. YARN and S3Proxy ran at the same commit, with the sandbox.
Both were right, but the lab finds its processes by their session, which the sandbox leaves: `lab kill` spared the engine, and four outlived `lab down`. So the two scripts go without it.
