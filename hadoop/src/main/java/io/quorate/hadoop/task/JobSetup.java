package io.quorate.hadoop.task;

import io.quorate.api.Context;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.hadoop.io.MD5Hash;
import org.apache.hadoop.mapred.JobConf;
import org.apache.hadoop.mapreduce.util.ConfigUtil;
import org.apache.hadoop.security.UserGroupInformation;

/** What a job's tasks in one JVM share, and never change. A job with shipped files has static fields of its own. */
final class JobSetup {
    private static JobSetup instance;

    final Description description;
    private final MD5Hash fingerprint;
    private final JobConf configuration;
    private final Map<String, List<Description.Source>> sources;

    private JobSetup(byte[] bytes) throws IOException {
        description = Description.read(new DataInputStream(new ByteArrayInputStream(bytes)));
        fingerprint = MD5Hash.digest(bytes);
        sources = description.sources().stream().collect(Collectors.groupingBy(Description.Source::path));
        ConfigUtil.loadResources();
        configuration = new JobConf();
        description.settings().forEach(configuration::set);
        // Or the name of the site's account would show.
        UserGroupInformation.setConfiguration(configuration);
        UserGroupInformation.setLoginUser(UserGroupInformation.createRemoteUser("quorate"));
        HadoopStatics.endBackgroundThread();
    }

    static synchronized JobSetup of(Context context) throws IOException {
        if (instance == null) {
            try (InputStream file = context.openFile(Description.FILE)) {
                instance = new JobSetup(file.readAllBytes());
            }
        }
        return instance;
    }

    JobConf newConfiguration() {
        return new JobConf(configuration);
    }

    List<Description.Source> sourcesAt(String path) {
        return sources.getOrDefault(path, List.of());
    }

    /** Sixteen bytes that no input is likely to hold, though every site finds the same. */
    byte[] syncMarker() {
        return fingerprint.getDigest().clone();
    }
}
