package io.quorate.prerequisites;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.SetSystemProperty;

class PrerequisitesTest {
    @Test
    @SetSystemProperty(key = "quorate.tools", value = "required")
    void whereToolsAreRequiredAnUnmetNeedFailsTheTest() {
        assertThatCode(() -> Prerequisites.require(true, "a test")).doesNotThrowAnyException();
        assertThatThrownBy(() -> Prerequisites.require(false, "a test"))
                .isInstanceOf(AssertionError.class)
                .hasMessage("cannot run a test");
    }
}
