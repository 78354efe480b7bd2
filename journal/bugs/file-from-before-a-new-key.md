# A client with a file from before `replace-key` blamed correct sites

## How it showed

`get` exited 4, and said that three correct sites had "sent a false proof". A tester found that, on running processes.
The author of the fix found three more forms, by reading:

| Where the new key had signed | What the client did |
|---|---|
| An outcome's precommit | `wait` and `submit` waited without end for a job that had ended |
| A precommit in a list | `jobs` exited 2: "sent a false list" |
| Only a statement inside the outcome | It exited 5: "More than f of them are faulty" |

## The cause

The client took its own file for right, so every signature that failed was a site's fault.

## The fix

A proof that fails is now called one "that your federation's file cannot verify". If f+1 sites send such a proof, or show another certificate than the file has,
the client says that its file seems to be stale, and exits 4. A wait ends once f+1 sites have sent such a proof. A statement that fails inside an outcome that a quorum signed gets the same advice.
Only messages and exit codes have changed: the client accepts what it accepted before, and nothing else.

## The test

`ReplacedKeyTest`, for each form, and for one liar who imitates it.

## What it costs

A forged statement that a quorum has signed now gives exit 4 instead of 5, and the message names both causes. More than f liars can end a wait early, with exit 4.

## What a second tester found

The first form of the fix left out every refusal with those words, so one liar could turn exit 2 into exit 4 by using them. Now only a list does that, since there the client ends the stream itself.
The test is `ReplacedKeyTest.norCanItTurnARefusalIntoAWait`.
