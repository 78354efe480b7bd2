# A hang blamed the sites

## How it showed

A tester ran a job whose map hangs, on running processes. Shortly before it failed, it said "fewer than 2 sites can compute", and that it would go on when enough were mended.
In another run it had no outcome after 70 s, with a limit of 4 s.

## The cause

A site [steps aside at a task's second hang](a-hang-took-long-to-fail.md), and the stall's reason took that for a fault of the site's.

In the other run the tester had damaged the input at sites a and b, and the log shows that both still lacked it. A hang needs three sites, and only two could run the task.
That is more than f faults, so the stall was right. Its reason did not say what the job was waiting for.

## The fix

If a site has stepped aside for a hang, the reason begins with that: the task is still being tried, and the job fails once 2f+1 sites have confirmed the hang.

## The tests

`HangScenarioTest`, with no, one and two sites that cannot run the job.

## What it costs

Nothing but words changed. A lying site can choose this wording, by claiming a hang; the other sites' reasons still follow.
