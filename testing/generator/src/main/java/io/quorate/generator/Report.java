package io.quorate.generator;

/** What a bank writes in one of its slots for a payment. */
enum Report {
    NOTHING,
    FAITHFUL,
    OTHER_AMOUNT,
    OTHER_DEBTOR,
    CANCELLATION,
    CANCELLATION_OF_OTHER_AMOUNT
}
