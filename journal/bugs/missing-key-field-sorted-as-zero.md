# A streaming key that lacked a field was sorted as zero

**Found by** a model that compared `KeyFields` with Hadoop's `KeyFieldBasedComparator` on random keys, after a tester's lead.

**How it showed.** With `-k2,2n`, the key `1` came after `10<TAB>-3`. Hadoop puts it first.

**The cause and the fix.** A missing field was an empty one, and so zero. Now a key that ends before the field comes first, or last with `r`. Of two such keys Hadoop puts each before the other; here the next field decides.
Numbers are still compared by their exact values.

**The test.** `KeyFieldsTest`.
