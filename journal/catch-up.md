# Catching up after a lost disk

## The rule we started with

A site with an empty or old disk hears n-q+f+1 peers, adopts the highest lock that they show, and supports no value in rounds
that are already open. That rule is unsafe, in two ways. Both were found on paper while writing the code; the model then
confirmed each, and each is a scene in `CatchUpTest`. Both have the same root: the rule asks what the peers know *now*, but a
vote that the site signed before its loss can still be on its way.

## First hole: a lock that nobody has yet

Sites a, b, c are correct and d lies. All prevote v, and only a sees the polka. It precommits, only d receives that, and a loses
its disk. Neither b nor c has a lock to report, so a adopts none. Then b sees the polka and precommits: a, b and d have decided v.
In a later round a, c and d decide w. The model finds a violation without a liar too, when disks are lost repeatedly.

| Option | Verdict |
|---|---|
| A peer that answers gives up its current round | A liar could claim a lost disk again and again, and kill every round |
| Treat each reported prevote as a lock | A liar's report could lock the site on something that nobody can unlock without it |
| Never vote on those names again | One dark site then blocks them for good |
| Wait until the peers have *finished* the round, then take their locks | Chosen, as the **doubt** |

The site votes for no value meanwhile, so it helps the rounds end. The doubt is for one name and is kept in the journal, so a name
that a liar makes up blocks nothing else. A real name does delay "caught up". Otherwise an operator could take the next site down
while this one still needed its word.

## Second hole: prevotes that nobody has heard of

Nobody lies here. Site a proposes v and loses its disk with the message still in flight, so no peer reports the name. Site b
receives it, prevotes, and loses its disk in the same way. Site c then holds a polka, precommits, and loses its own; so does b, once
more. No site knows the name, yet the messages in flight add up to a decision at d, while a, b and c decide w.

The first version, commit `8917e12`, has the doubt and still has this hole. Its seeded test passed; the scene above broke it.

| Option | Verdict |
|---|---|
| Assume that a dead process's messages die with it | Nearly true of TCP, but a liar can keep a signed vote for ever |
| Doubt round 0 of every name | Every later name would need all three peers |
| A round trip before the first prevote | Five delays for every decision, to guard against a rare event |
| Each prevote lists the eras that its signer knows, as in crash vectors | Would cover any n, but finding a polka becomes a search for a consistent subset. Not built |
| The site announces a new **era**, and peers void its earlier votes | Chosen: one more pass of catch-up after a loss, and nothing otherwise |

Only polkas of round 0 are refused for holding a void vote. Refusing them in every round would let a liar spoil each polka that it
signs, by announcing era after era. The choice is argued and modelled for four sites, where every peer hears the announcement.
With seven, one peer may not, and by our reckoning a violation then needs three lost disks beside two liars. Crash vectors are the
way to close that.

A forgotten prevote can also give round 0 two polkas. So only a strictly later polka unlocks, and a site that is shown both adopts
a lock that permits neither.

## Smaller decisions

- **Rollbacks show in the votes themselves.** Each carries a serial, and peers keep the highest. They hand on everyone's marks,
  or wiping the other sites one by one would erase the evidence against an old disk.
- **Distrust is written down** as soon as it is known, and lifted in the transaction that saves the doubts. A crash halfway leaves
  the disk distrusted, however many decisions it has fetched.
- **Open instances are read before decisions**, or a name decided between the two pages would be in neither.
- **A peer that is itself recovering is counted.** It is one of the f that the threshold allows for, and two such sites would
  otherwise wait for each other for ever.

## Making the model fit

Times are from a busy machine. The model keeps no channels, only who has signed what, and keeps the sites sorted.

| Version of the lost-disk case, two rounds | Result |
|---|---|
| Every vote of every era kept | Stopped at 32 million states |
| Only the two precommit rounds of one possible violation kept, and needless votes for no value left out | Stopped at 39 million |
| Void prevotes of round 0 dropped, since they unlock nothing | 2.6 million, 6 s |

Three rounds with lost disks beside a liar ran out of 14 GB at 157 million states, with no violation so far. That is not a proof,
and `model/check` stays at two rounds for those cases. It takes 77 s, running two searches at a time.

One mistake is worth recording. The planted bug "no eras" first came out safe, because in that variant the model let a wiped site
report rounds that it could no longer know. A planted bug that is not caught is a finding about the model, so `model/check` fails
on it. Unlocking by a polka of the same round cannot be planted there at all, because the model drops the void prevotes that it needs.

## Two seeds of the last million

Both left a name unbound, or a site catching up, beside a site that had gone dark for good. Neither gave a wrong answer.

- **46356.** A wiped site doubted a name, and was restarted while the only peer with that name open was down. The doubt came back from
  the journal without its instance, and only instances were looked at, so the site reported at once that it had caught up. The simulation
  then took another site away, and the doubt could never be settled. Such a doubt now holds the report back for the same ten seconds as any other.
- **148025.** A rollback went unexposed, because the only peer that had the site's last vote answered late. A later
  start exposed it, and the site then rightly waited for all three peers. By the documented rule it still counted among the f, so the dark
  site was a second fault; the simulation stops counting a rollback once the names that were open are bound. The test was left as it is.

| Option for 148025 | Verdict |
|---|---|
| Keep asking the peers that did not answer, and catch up again when one exposes the rollback | Not built. The site has voted on every open name by then, so it undoes nothing. And it would stop a running site in just the case of this seed, if the exposure came after the dark site went |
| Skip ahead in the serials at each start, so that a later start cannot see the old votes | Not built: it throws the evidence away even while the name is open |
| Let a mark prove its own age | Chosen |

A site never votes on a name that it has decided. So if the mark is on a name that the disk held as decided when the site was last caught up,
it was signed before that catch-up, and says nothing about this disk. While the name is open, the mark still stops the site. Decisions that
arrive *during* a catch-up are noted in the journal and excuse nothing: otherwise a rolled-back site could fetch the decision, crash, and
pass. With this change alone on commit d7483b5, the seed passes; three scenes in `CatchUpTest` hold it. The model has empty disks only, so it is unchanged.

### What that rule hid

A review found the rule right about the mark, and wrong about the disk. A peer keeps only a site's *highest* vote. After an unexposed rollback that is a vote from
before it, so the site's next votes, with lower serials, never become marks; and peers take the high mark from each other whenever they start. If the disk is then
rolled back again, the only mark that anyone has is the excused one. In a scripted scene the site caught up from two honest peers, both of which held its forgotten
prevote, and signed a different one for the same round. The former rule had stopped it. No promise was broken, since an unexposed rollback counts among the f, but
this one could have been exposed. No seed had found it: the oracle lets a site that was rolled back contradict itself.

| Option | Verdict |
|---|---|
| Go back to the former rule | Seed 148025 fails again; its scene in `CatchUpTest` does fail on that rule |
| Excuse a mark only if no name is open | Not built. A site that restarts during any job would still wait for a dark peer |
| Peers keep a second mark | Not built. A third rollback hides that one too |
| **With each open name, a peer shows the asker its own votes** | Chosen. Only forgotten votes on open names can do harm, and these are looked at one by one. So are the site's signatures in the polka and the round's proof, which outlast a peer's restart |

What is left is a second rollback whose forgotten vote is in no polka or proof, at peers that have all restarted since. It counts among the f.
The Spin model has no serials and no old disks. To it an unexposed rollback is the one Byzantine site, and an exposed one an empty disk.
