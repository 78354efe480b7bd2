package io.quorate.lab.data;

import io.quorate.lab.plan.LabHome;
import io.quorate.lab.site.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** One command's own folder on the stores' disk, from where files can be hard-linked into them. */
record Staging(Path folder) implements AutoCloseable {

    static Staging in(LabHome home) throws IOException {
        return new Staging(Files.createTempDirectory(home.lab(), "staging-"));
    }

    @Override
    public void close() throws IOException {
        Folders.delete(folder);
    }
}
