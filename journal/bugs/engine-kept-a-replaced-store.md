# The engine kept a store that had been swapped or mounted over

## How it showed

A model that tested the operator's tools from outside started a site before its store's disk was mounted. Once it was, the site said `ready`, but every task there failed for a missing blob.

Another, trying suspected losses, crashed a coordinator, moved a backup into its store's place and started it. The adopted engine recomputed the missing parts into the former folder again and again, and the peers waited for it, so each part kept one copy.

## The cause

The sandbox mounts a folder, not a path, and the coordinator asked only whether the path still existed. Besides, a recomputation counted as a success on the engine's word.
And a running coordinator would not have looked at a replaced store before its hourly scrub.

## The fix

- The coordinator notes the device and inode of each folder that the sandbox can write. It adopts an engine, and keeps it, only while the paths lead to those folders.
- A recomputation has succeeded only if the next scrub finds a part of it. After three failures the site stops promising, and its peers take over.
- `StoreWatch` tells the core when the store's folder has changed, or its latest decision is gone. The second sign also shows a restore in place, on any kind of store. The site then checks its input, output and decisions anew.

A marker file with a counter would have shown a restore too, but at the price of a write to the store every few seconds.

## The test

`SandboxTest.anEngineIsAdoptedOnlyWhileItsFoldersAreTheSame`, `StoreWatchTest` and `ReplacedStoreScenarioTest`.

## What it costs

One or two questions to the store every two seconds. A replaced store restarts a sandboxed engine, which loses its intermediate data.
A change that leaves both the store's top folder and its decisions alone, such as a swap of `outputs` only, is still found by the scrub.
