# A site that was down for two changes of a key was locked out

## How it showed

A model that tested the operator's tools found it. One site was down while another's keys were replaced twice. It refused the newest file as an attack, also after the guide's remedy of moving its journal away.

## The cause

A site compares a new federation's file with the last that it ran with, and refuses a retired key that it has never seen. The key in between is one.

## The fix

A site without a journal now takes such keys of up to f sites, if their present keys are new to it as well. With a journal it still refuses, and its message names this case and the remedy.

Taking them at every start was considered. But whoever assembles a file could then add a key of its own to each real replacement, and in time sign receipts alone.

## The test

`HostileAssemblerTest.aSiteThatWasAwayTakesKeysThatItMissedFromAtMostFSitesWithNewKeys`.

## What it costs

Such a site relies on its operator's comparison of fingerprints for those keys, as one that has lost its state folder does for all.
