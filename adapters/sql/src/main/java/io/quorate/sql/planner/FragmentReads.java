package io.quorate.sql.planner;

import io.quorate.sql.Fragment;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;

/** What a fragment's SQL reads, noted while it is written. */
final class FragmentReads {
    /** By the number of the fragment that gives them. */
    final SortedMap<Integer, SortedSet<Symbol>> symbols = new TreeMap<>();

    Optional<Fragment.TableScan> scan = Optional.empty();
}
