package io.quorate.client;

import java.util.List;
import java.util.SortedMap;

/**
 * A dataset, and where it is.
 *
 * @param holders the sites that said just now that they hold its files
 * @param others what is wrong with each of the rest
 */
public record Holding(Dataset dataset, List<String> holders, SortedMap<String, String> others) {}
