package io.quorate.acceptance.portable;

import java.io.File;
import java.util.function.Predicate;

/** Opens a cached file in the submitter's folder. Code that can do so is refused at submit, so only its own case names it. */
public final class TypedPathProbe implements Predicate<String> {
    @Override
    public boolean test(String folder) {
        return new File(folder, "table").length() == 2;
    }
}
