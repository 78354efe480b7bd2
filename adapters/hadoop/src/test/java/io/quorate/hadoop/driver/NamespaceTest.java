package io.quorate.hadoop.driver;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;

class NamespaceTest {
    private final Namespace namespace = new Namespace("ledgers"::equals);

    @Test
    void aPathLeadsIntoADatasetOnlyWithItsSchemeAndName() {
        assertThat(namespace.isInDataset(new Path("quorate:/ledgers/a"))).isTrue();
        assertThat(namespace.isInDataset(new Path("file:/ledgers/a"))).isFalse();
        assertThat(namespace.isInDataset(new Path("quorate:/other/a"))).isFalse();
    }

    @Test
    void whatADriverHasNamedWithoutASchemeStaysOnItsDisk() {
        namespace.addLocal(new Path("quorate:/ledgers/here/*.csv"));
        namespace.addLocal(new Path("quorate:/"));
        assertThat(namespace.isInDataset(new Path("quorate:/ledgers/here/a.csv")))
                .isFalse();
        assertThat(namespace.isInDataset(new Path("quorate:/ledgers/there/a.csv")))
                .isTrue();
    }
}
