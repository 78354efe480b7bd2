# A job that resumed had forgotten its peers' claims

## How it showed

A tester found it in the simulation, before it was released. Two standbys suspended a job for lack of memory, and resumed it. They then never replaced a liar, and the job did not end.

## The cause

Two fixes met. A claim is now sent only when it changes, and a suspended job keeps none.

## The fix

When a job resumes, the site asks every peer to repeat its claims.

## The test

`ResumedClaimsScenarioTest`.

## What it costs

One complete heartbeat from each peer.
