package io.quorate.hadoop.driver;

/** A job asks for something that cannot be done, and the message names it. */
final class Unsupported extends Exception {
    private static final long serialVersionUID = 1;

    Unsupported(String what) {
        super(what);
    }
}
