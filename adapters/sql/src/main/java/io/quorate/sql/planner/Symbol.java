package io.quorate.sql.planner;

import io.quorate.sql.RefusedQueryException;

/**
 * A column between two operators. Its number is unique in the plan, so no name of a user's reaches a fragment's SQL.
 *
 * @param type may be any, as long as nothing reads the column
 * @param description for a refusal
 */
record Symbol(int number, String type, String description) implements Comparable<Symbol> {
    void requireReadable() {
        if (!SqlTypes.suitsColumn(type) && !type.equals(AggregateCall.SORTED_VALUES)) {
            throw RefusedQueryException.unsupported(
                    description + " of type " + type,
                    type.equals("INTERVAL") ? "cast it to VARCHAR, or use date_diff" : "leave it out of the query");
        }
    }

    String name() {
        return "c" + number;
    }

    @Override
    public int compareTo(Symbol other) {
        return Integer.compare(number, other.number);
    }
}
