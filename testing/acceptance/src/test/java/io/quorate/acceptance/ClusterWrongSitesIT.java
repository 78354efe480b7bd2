package io.quorate.acceptance;

import io.quorate.acceptance.harness.Lab;
import org.junit.jupiter.api.Order;

@Order(123)
class ClusterWrongSitesIT extends WrongSites {
    @Override
    Lab lab() {
        return Lab.shared(Labs.CLUSTER);
    }
}
