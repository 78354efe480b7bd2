package io.quorate.acceptance;

import org.junit.jupiter.api.Order;

@Order(131)
class ClusterLostFilesIT extends LostFiles {
    @Override
    String labOptions() {
        return Labs.CLUSTER;
    }
}
