package io.quorate.acceptance;

import io.quorate.acceptance.harness.Lab;
import org.junit.jupiter.api.Order;

@Order(110)
class EmbeddedOutvotingIT extends Outvoting {
    @Override
    Lab lab() {
        return Lab.shared(Labs.EMBEDDED + PATIENT);
    }
}
