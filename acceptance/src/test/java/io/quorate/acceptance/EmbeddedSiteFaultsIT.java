package io.quorate.acceptance;

import io.quorate.acceptance.harness.Lab;
import org.junit.jupiter.api.Order;

@Order(120)
class EmbeddedSiteFaultsIT extends SiteFaults {
    @Override
    Lab lab() {
        return Lab.shared(Labs.EMBEDDED);
    }
}
