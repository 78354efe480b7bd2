package io.quorate.sql.planner;

/** A column between two operators. Its number is unique in the plan, so no name of a user's reaches a fragment's SQL. */
record Symbol(int number, String type) implements Comparable<Symbol> {
    String name() {
        return "c" + number;
    }

    @Override
    public int compareTo(Symbol other) {
        return Integer.compare(number, other.number);
    }
}
