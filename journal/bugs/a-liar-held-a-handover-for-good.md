# A liar held a handover, and all new jobs, for good

A review of the change of sites, by a model that had written none of it, found no way to a second value or a forgery. It found two other faults.

## One lie to one site

Sites a and b hold an output. The liar b approves a plan, tells a alone that it has lost its copy, and then leaves the register. Site a counts one copy and signs no closing. Sites c and d count two, so they make no copy, and their two closings are no quorum.
New jobs waited for ever. By reading, `output rm` could not help either, since c and d are frozen again after each put-off. An accusation does the same, and so does a lie to a site that holds nothing, or to the leaver: all five cases of `ChangeOfSitesScenarioTest.aLiarThatDeceivesOneSiteAboutCopiesHoldsUpTheChangeOnlyForMinutes` failed.

| Option | Verdict |
|---|---|
| For a closing, disbelieve up to f denials and accusations | The liar is then silent to one site, which counts it as gone. Any count that one site makes alone has this fault |
| Accuse a signer that denies its copy | The leaver's accusations do not count |
| A site says that it misses copies, and the others make up 2f+1 | Built. It waits eight allowances, so a brief shortage costs no further copy. At first a site ignored its own word, and the two cases in which it had to copy itself still failed |
| Let work through for a while after each put-off | A liar could starve the change, and nights would still wait half of the time |
| A handover goes on only while f+1 operators still approve | Built, as the way out of every other cause. It only makes sites close less often, so the proof of safety stands |

## The leaver did not count sealed files

It approved without looking, so the leaver, a liar and one correct holder were a quorum. The next epoch then had one site that listed the file, and `SealCount` takes a file for acknowledged only on f+1 sites' word, unless a close names it. No refill would have carried it, and the next change could have lost it.
Now the leaver waits until 2f+1 of the others have such a file. The price: a liar that denies the file can hold up the retirement of another site.

## What remained

A file that was acknowledged after the approvals could still be lost, and a paused plan could not give way to another. [Both are mended](../calling-a-change-off.md), and the pause is gone.
