package io.quorate.acceptance;

import io.quorate.acceptance.harness.Lab;
import org.junit.jupiter.api.Order;

@Order(121)
class ClusterSiteFaultsIT extends SiteFaults {
    @Override
    Lab lab() {
        return Lab.shared(Labs.CLUSTER);
    }
}
