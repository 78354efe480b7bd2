package io.quorate.store;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * Finds S3 objects that hold data and that Hadoop takes for folders. Its connector shows them in no listing, so this
 * reads the server's own pages. It does so by reflection, since the connector is an add-on.
 */
record FolderMarkers(FileSystem connector, Path folder) {
    /** Older connectors marked a folder with an object whose key ends so. */
    static final String OLD_SUFFIX = "_$folder$";

    private static final String NEW_REQUEST = "createListObjectsRequest";

    void refuseAnyWithData() throws IOException {
        if (methodOf(connector, NEW_REQUEST).isEmpty()
                && !"s3a".equals(connector.getUri().getScheme())) {
            return;
        }
        // Without a delimiter, the listing is flat.
        Object request = call(connector, NEW_REQUEST, folder.toUri().getPath().substring(1) + "/", null);
        Object page = call(connector, "listObjects", request, null);
        refuseAnyIn(page);
        while ((Boolean) call(page, "isTruncated")) {
            page = call(connector, "continueListObjects", request, page, null);
            refuseAnyIn(page);
        }
    }

    private static void refuseAnyIn(Object page) throws IOException {
        for (Object object : (List<?>) call(page, "getS3Objects")) {
            String key = (String) call(object, "key");
            boolean isPath = !key.endsWith(OLD_SUFFIX)
                    && Splitter.on('/').splitToStream(key).noneMatch(name -> name.matches("\\.{0,2}"));
            if (!isPath && (Long) call(object, "size") > 0) {
                throw new IllegalArgumentException("the object " + key + " holds data and cannot be read, since a key"
                        + " with an empty name, '.' or '..' in it, or that ends in " + OLD_SUFFIX
                        + ", is no file's path; give it a plain key");
            }
        }
    }

    private static Object call(Object target, String name, Object... arguments) throws IOException {
        try {
            Method method = methodOf(target, name).orElseThrow(() -> new NoSuchMethodException(name));
            method.setAccessible(true);
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw new IOException("cannot list the bucket: " + e.getCause(), e.getCause());
        } catch (ReflectiveOperationException | IllegalArgumentException e) {
            throw new IOException("this S3 connector is not the one that Quorate was built for; use that of s3/", e);
        }
    }

    private static Optional<Method> methodOf(Object target, String name) {
        for (Class<?> type = target.getClass(); type != null; type = type.getSuperclass()) {
            // Private methods of the same name take other arguments.
            Optional<Method> found = Arrays.stream(type.getDeclaredMethods())
                    .filter(method -> method.getName().equals(name) && !Modifier.isPrivate(method.getModifiers()))
                    .findFirst();
            if (found.isPresent()) {
                return found;
            }
        }
        return Optional.empty();
    }
}
