package io.quorate.faults.control;

/**
 * One time that a fault struck.
 *
 * @param by the machine or site that misbehaved
 * @param kind such as {@code corrupt-map} or {@code lie-forge}
 */
public record Injection(long epochMillis, String by, String kind, String detail) {

    String toLine() {
        return epochMillis + "\t" + by + "\t" + kind + "\t" + detail.replace('\n', ' ') + "\n";
    }

    static Injection parse(String line) {
        String[] fields = line.split("\t", 4);
        return new Injection(Long.parseLong(fields[0]), fields[1], fields[2], fields[3]);
    }
}
