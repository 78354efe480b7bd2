package io.quorate.acceptance;

import org.junit.jupiter.api.Order;

@Order(130)
class EmbeddedLostFilesIT extends LostFiles {
    @Override
    String labOptions() {
        return Labs.EMBEDDED;
    }
}
