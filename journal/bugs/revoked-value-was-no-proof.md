# A site with a lost disk passed over a revoked client's open name

## How it showed

[The rule for doubts](../proof-of-open-names.md#what-is-left) admitted it, and a model that read the journal listed it as a suspected loss. A scripted scene on the real register showed it.
Site a precommitted on the prevotes of a, b and a liar. The client was revoked, and a lost its disk. Site b showed it the value, the liar denied the name, and a came back without a doubt on it.

## The cause

The value was judged by its client's present rights. But the question is whether the name could have been opened then.

## The fix

A value that lacks only its client's authority now proves that the name is open. That replaces the rule by which such a value made the site wait for every peer.

## The test

`RecoveryFenceTest.aRevokedClientsValueAtOneCorrectPeerIsReasonForADoubt`.

## What it costs

A liar that has a revoked client's key can have a recovering site doubt names of its choice, as it could already with any other client's key. Such a name is bound only while all of that site's peers are up, or without that site.
