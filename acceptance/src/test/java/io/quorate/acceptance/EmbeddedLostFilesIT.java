package io.quorate.acceptance;

import org.junit.jupiter.api.Order;

@Order(4)
class EmbeddedLostFilesIT extends LostFiles {
    @Override
    String labOptions() {
        return Labs.EMBEDDED;
    }
}
