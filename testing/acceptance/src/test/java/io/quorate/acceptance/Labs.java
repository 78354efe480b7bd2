package io.quorate.acceptance;

/** The options of the labs that several test classes share. Classes run in their {@code @Order}, so each starts once. */
final class Labs {
    static final String EMBEDDED = "--cores 2 --heap 1G";
    static final String CLUSTER = "--workers 2 --cores 2 --heap 768M";

    private Labs() {}
}
