package io.quorate.hadoop.pairs;

/** Sorted pairs, and a view of the current one: its key from start to keyEnd, then its value up to end. */
abstract class Run {
    byte[] array;
    int start;
    int keyEnd;
    int end;

    /** How many equal pairs the current one stands for. */
    int copies;

    abstract boolean advance();
}
