package io.quorate.acceptance;

import io.quorate.acceptance.harness.Lab;
import org.junit.jupiter.api.Order;

@Order(122)
class ClusterDarkSitesIT extends DarkSites {
    @Override
    Lab lab() {
        return Lab.shared(Labs.CLUSTER);
    }
}
