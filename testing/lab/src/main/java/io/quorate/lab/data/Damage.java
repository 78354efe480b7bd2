package io.quorate.lab.data;

import io.quorate.faults.control.Spelling;
import io.quorate.lab.LabException;
import io.quorate.lab.site.SiteSetup;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Spoils files in one site's store. A file is replaced by a spoilt copy, since other sites may share the original. */
public record Damage(SiteSetup site, How how, boolean everyFile) {

    public enum How {
        FLIP,
        TRUNCATE,
        DELETE
    }

    /** Returns what was done, a line for each file. */
    public List<String> applyUnder(String folder) throws IOException {
        List<String> done = new ArrayList<>();
        try (SiteStore store = SiteStore.of(site);
                Staging staging = Staging.in(site.home())) {
            for (String path : store.list(folder)) {
                if ((everyFile || done.isEmpty()) && store.length(path) > 0) {
                    String detail = spoil(store, path, staging.folder().resolve(Integer.toString(done.size())));
                    site.faults().log(site.name(), "damage-" + Spelling.of(how), detail);
                    done.add(detail);
                }
            }
        }
        if (done.isEmpty()) {
            throw LabException.usage("site %s holds no bytes under %s", site.name(), folder);
        }
        return done;
    }

    private String spoil(SiteStore store, String path, Path copy) throws IOException {
        if (how == How.DELETE) {
            store.delete(path);
            return "deleted " + path;
        }
        store.get(path, copy);
        String detail;
        try (RandomAccessFile file = new RandomAccessFile(copy.toFile(), "rw")) {
            detail = how == How.FLIP ? flip(file) : truncate(file);
        }
        store.put(copy, path);
        return detail + " " + path;
    }

    private static String flip(RandomAccessFile file) throws IOException {
        long position = ThreadLocalRandom.current().nextLong(file.length());
        file.seek(position);
        int old = file.read();
        file.seek(position);
        file.write(old ^ 1);
        return "flipped a bit of byte " + position + " of";
    }

    private static String truncate(RandomAccessFile file) throws IOException {
        file.setLength(file.length() / 2);
        return "left " + file.length() + " bytes of";
    }
}
