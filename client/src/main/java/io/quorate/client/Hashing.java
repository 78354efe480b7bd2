package io.quorate.client;

import java.util.Optional;
import java.util.SortedMap;

/**
 * What the sites say they have under a folder whose delivery may still be going on.
 *
 * @param copies of the sites that answered
 * @param others what is wrong with each of the rest
 */
public record Hashing(SortedMap<String, Copy> copies, SortedMap<String, String> others) {
    /**
     * One site's word on itself.
     *
     * @param readBytes those that it had not hashed before
     * @param difference how it differs from the most common copy; empty if it does not
     */
    public record Copy(long files, long totalBytes, long readBytes, Optional<String> difference) {}
}
