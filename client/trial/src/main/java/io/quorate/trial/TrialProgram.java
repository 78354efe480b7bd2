package io.quorate.trial;

import io.quorate.api.Job;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A job's code and shipped files.
 *
 * @param classPath the first entry holds the job's class
 */
record TrialProgram(List<Path> classPath, NavigableMap<String, Path> files) {
    /** As at a site: new static fields, and nothing of the caller's but the API. */
    URLClassLoader newLoader() throws IOException {
        List<Path> paths = new ArrayList<>(classPath);
        files.keySet().stream()
                .filter(name -> name.endsWith(".jar"))
                .map(files::get)
                .forEach(paths::add);
        URL[] urls = new URL[paths.size()];
        for (int index = 0; index < urls.length; index++) {
            urls[index] = paths.get(index).toUri().toURL();
        }
        return new URLClassLoader(urls, ClassLoader.getPlatformClassLoader()) {
            @Override
            protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
                return name.startsWith(Job.class.getPackageName() + ".")
                        ? Job.class.getClassLoader().loadClass(name)
                        : super.loadClass(name, resolve);
            }
        };
    }

    TrialProgram rewrittenBy(Rewriter rewriter, Path scratch) throws IOException {
        List<Path> newPath = new ArrayList<>(classPath);
        newPath.add(0, rewriter.copyOf(classPath.get(0), scratch));
        NavigableMap<String, Path> newFiles = new TreeMap<>();
        for (String name : files.keySet()) {
            newFiles.put(name, rewriter.copyOf(files.get(name), scratch));
        }
        return new TrialProgram(newPath, newFiles);
    }
}
