package io.quorate.protocol.register;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Counts what a state machine keeps alive. Unlike a reading of the heap's size, the count repeats exactly. */
public final class Heap {
    private static final ClassValue<List<Field>> REFERENCES = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            return fieldsOf(type)
                    .filter(field -> !field.getType().isPrimitive() && field.trySetAccessible())
                    .toList();
        }
    };

    private static final ClassValue<Long> SHALLOW_BYTES = new ClassValue<>() {
        @Override
        protected Long computeValue(Class<?> type) {
            return (12
                            + fieldsOf(type)
                                    .mapToLong(field -> widthOf(field.getType()))
                                    .sum()
                            + 7)
                    / 8
                    * 8;
        }
    };

    private Heap() {}

    static int objectsKeptBy(Node node) {
        return objectsKeptBy(node.register(), node, node.journal);
    }

    /** It leaves out the host, through which lies the whole test, and the disk, but no copy of what is on it. */
    public static int objectsKeptBy(Object root, Object host, Object disk) {
        return reachableFrom(root, host, disk).size();
    }

    /** The same in bytes, as a 64-bit JVM with compressed references lays objects out. */
    public static long bytesKeptBy(Object root, Object host, Object disk) {
        return reachableFrom(root, host, disk).stream()
                .filter(object -> object != host && object != disk)
                .mapToLong(Heap::sizeOf)
                .sum();
    }

    private static Set<Object> reachableFrom(Object root, Object host, Object disk) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Collections.addAll(seen, host, disk);
        Deque<Object> unvisited = new ArrayDeque<>(List.of(root));
        while (!unvisited.isEmpty()) {
            visit(unvisited.remove(), next -> {
                if (next != null && seen.add(next)) {
                    unvisited.add(next);
                }
            });
        }
        return seen;
    }

    /** The JDK's own fields are closed, so its strings and collections are measured from outside. */
    private static long sizeOf(Object object) {
        if (object.getClass().isArray()) {
            return 16 + Array.getLength(object) * widthOf(object.getClass().getComponentType());
        }
        long bytes = SHALLOW_BYTES.get(object.getClass());
        if (object instanceof String text) {
            return bytes + 16 + text.length();
        } else if (object instanceof BitSet bits) {
            return bytes + 16 + bits.size() / Byte.SIZE;
        } else if (object instanceof Map<?, ?> map) {
            return bytes + 40L * map.size();
        } else if (object instanceof Collection<?> collection) {
            return bytes + 16 + (collection instanceof Set ? 40L : 4L) * collection.size();
        }
        return bytes;
    }

    private static long widthOf(Class<?> type) {
        if (type == byte.class || type == boolean.class) {
            return 1;
        }
        return type == long.class || type == double.class ? 8 : 4;
    }

    private static Stream<Field> fieldsOf(Class<?> type) {
        return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                .flatMap(each -> Arrays.stream(each.getDeclaredFields()))
                .filter(field -> !Modifier.isStatic(field.getModifiers()));
    }

    private static void visit(Object object, Consumer<Object> found) {
        if (object instanceof Collection<?> collection) {
            collection.forEach(found);
        } else if (object instanceof Map<?, ?> map) {
            map.keySet().forEach(found);
            map.values().forEach(found);
        } else if (object instanceof Optional<?> optional) {
            optional.ifPresent(found);
        } else if (object instanceof Object[] array) {
            Arrays.stream(array).forEach(found);
        } else {
            visitFields(object, found);
        }
    }

    /** The JDK's own fields are closed, and are skipped. */
    private static void visitFields(Object object, Consumer<Object> found) {
        for (Field field : REFERENCES.get(object.getClass())) {
            try {
                found.accept(field.get(object));
            } catch (IllegalAccessException e) {
                throw new LinkageError(field + " was just opened", e);
            }
        }
    }
}
