# Streaming keys with equal numbers came in another order than Hadoop's

**Found by** a model that tested drivers, by comparing `KeyFields` with Hadoop's comparator on random keys. It was not shown on running processes.

**How it showed.** With `-k1,1n -k2,2`, the fields `05` and `5` tied, as did `a` and `b`, so the second field decided. Hadoop puts `05` and `a` first. With `-k2.2,2`, fields that end before that offset tied too.

**The cause and the fix.** Only values were compared. Equal ones are now ordered by the byte that Hadoop looks at, and parts that end early by how early.

**What is left.** Hadoop ties `5.0` with both `5` and `05`, which it orders. No sort can follow that, so here `5.0` goes with `5`, and so does a `5` that a separator or a space follows.
The first fix lacked that last case, and put every `5` before every `5.0` under `-k1n -k2,2`. A model that tested it from outside found that before any release.
If a numeric part runs past its number, Hadoop also orders equal fractions by their trailing zeros and by digits in later fields. Quorate ties them: `KeyFieldsTest.exceptWhereHadoopReadsPastThem` is expected to fail.

**Tests.** `KeyFieldsTest.soAreFieldsWithLeadingZerosOrLettersAndThoseThatEndEarly` and `equalDecimalsLeaveItToTheNextPart`.
