package io.quorate.cli;

import com.google.protobuf.ByteString;
import io.quorate.client.JobCode;
import io.quorate.protocol.model.Digests;
import io.quorate.transport.Versions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.IVersionProvider;

/** What {@code --version} prints. The built-in jobs' digest is part of each such job's identity. */
final class VersionText implements IVersionProvider {
    @Override
    public String[] getVersion() throws IOException {
        Path jar = JobCode.builtIn("settlement").jar();
        return new String[] {
            "quorate " + Versions.release() + ", protocol " + Versions.PROTOCOL + ", Java " + Runtime.version(),
            "built-in jobs " + Digests.hex(Digests.sha256(ByteString.copyFrom(Files.readAllBytes(jar))))
        };
    }
}
