package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.quorate.store.Store;
import io.quorate.store.StoreHook;
import io.quorate.store.StoreKey;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Enumeration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a new executor, one thread may first write to a store while another starts its first task. */
class HookLoadingTest {
    // Only ever reached by a test that fails.
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    @Test
    void theFirstTaskAndTheFirstWriteDoNotWaitForEachOther(@TempDir Path folder) throws Exception {
        List<URL> classpath = new ArrayList<>();
        for (String entry : Splitter.on(File.pathSeparator).split(System.getProperty("java.class.path"))) {
            classpath.add(Path.of(entry).toUri().toURL());
        }
        try (Interleaving loader = new Interleaving(classpath.toArray(URL[]::new))) {
            FutureTask<?> write = new FutureTask<>((Callable<?>) loader.loadClass(FirstWrite.class.getName())
                    .getConstructor(Path.class)
                    .newInstance(folder));
            start(write);

            write.get(2 * PATIENCE.toSeconds(), TimeUnit.SECONDS);
            assertThat(loader.task.get(PATIENCE.toSeconds(), TimeUnit.SECONDS)).isNotNull();
        }
    }

    public record FirstWrite(Path folder) implements Callable<ByteString> {
        @Override
        public ByteString call() throws IOException {
            try (Store store = Store.open(folder.toString(), Map.of(), StoreKey.random())) {
                return store.blobs().put(ByteString.EMPTY);
            }
        }
    }

    private static Thread start(Runnable work) {
        Thread thread = new Thread(work);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    /** Loads every class afresh. While the writer looks for the store's hooks, it lets the task get as far as it can. */
    private static final class Interleaving extends URLClassLoader {
        static {
            registerAsParallelCapable();
        }

        final FutureTask<Class<?>> task =
                new FutureTask<>(() -> Class.forName("io.quorate.engine.task.KernelTaskExecutor", true, this));

        Interleaving(URL[] classpath) {
            super(classpath, ClassLoader.getPlatformClassLoader());
        }

        @Override
        public Enumeration<URL> getResources(String name) throws IOException {
            if (name.endsWith(StoreHook.class.getName())) {
                Uninterruptibles.joinUninterruptibly(start(task), PATIENCE);
            }
            return super.getResources(name);
        }
    }
}
