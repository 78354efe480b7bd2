# Streaming keys with equal numbers came in another order than Hadoop's

**Found by** a model that tested drivers, by comparing `KeyFields` with Hadoop's comparator on random keys. It was not shown on running processes.

**How it showed.** With `-k1,1n -k2,2`, the fields `05` and `5` tied, as did `a` and `b`, so the second field decided. Hadoop puts `05` and `a` first. With `-k2.2,2`, fields that end before that offset tied too.

**The cause and the fix.** Only values were compared. Equal ones are now ordered by the byte that Hadoop looks at, and parts that end early by how early.

**What is left.** Hadoop ties `5.0` with both `5` and `05`, which it orders. No sort can follow that, so here `5.0` goes with `5`, and so does a `5` that a separator or a space follows.
The first fix lacked that last case, and put every `5` before every `5.0` under `-k1n -k2,2`. A model that tested it from outside found that before any release.
If a numeric part runs past its number, Hadoop also orders equal fractions by their trailing zeros and by digits in later fields. Where that part is the last, as a lone `-k1nr` is, Quorate now does too, and breaks Hadoop's ties so as to have an order.
Before another part the ties matter, and no order fits: under `-k1n -k3,3`, Hadoop puts `2.5 DE1 z` before `2.5 DE2 x`, that before `2.5 FR1 y`, and that before the first.
Any fixed order is wrong for one of those pairs. Hadoop's own comparison would make the result depend on how a sort proceeds, and a refusal would stop the many jobs for which either order is sound.
So equal fractions tie there. A reducer [now fails](../wrong-results-that-stay.md#the-proofs-read-again) if its own keys come out in another order than Hadoop's.

**Tests.** `KeyFieldsTest.soAreFieldsWithLeadingZerosOrLettersAndThoseThatEndEarly`, `equalDecimalsLeaveItToTheNextPart`, `aLastPartOrdersEqualFractionsByWhatFollowsThem` and `whichIsNoOrderThatASortCouldFollow`.
