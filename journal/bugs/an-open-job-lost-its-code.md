# An accepted job lost its jar at every site

## How it showed

While a job waited, four disks were replaced, each after the site before had said `ready`. No site had the job's jar afterwards, and the job never ended. A tester found it, in the simulation: `scripts/simulate --memory 902968`.

## The cause

A site fetched the code of open jobs in the background, and did not wait for it before it said `ready`. A repeated `submit` uploads nothing.

## The fix

After a start a site is restoring until it has found the code and files of every job that was open then, or that job has ended.

## The test

`ReadinessScenarioTest.aWipedSiteIsNotReadyBeforeItHasTheCodeOfAnOpenJob`. That seed passes too.

## What it costs

A site that restarts with an open job is ready up to half a second later, and after a lost disk only once it has fetched the code. If no site has the code, the job must be cancelled first.
