package io.quorate.protocol.register;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Counts what a state machine keeps alive. Unlike a reading of the heap's size, the count repeats exactly. */
public final class Heap {
    private Heap() {}

    static int objectsKeptBy(Node node) {
        return objectsKeptBy(node.register(), node, node.journal);
    }

    /** It leaves out the host, through which lies the whole test, and the disk, but no copy of what is on it. */
    public static int objectsKeptBy(Object root, Object host, Object disk) {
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
        return seen.size();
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
        for (Class<?> type = object.getClass(); type != null; type = type.getSuperclass()) {
            for (Field field : type.getDeclaredFields()) {
                if (!Modifier.isStatic(field.getModifiers())
                        && !field.getType().isPrimitive()
                        && field.trySetAccessible()) {
                    try {
                        found.accept(field.get(object));
                    } catch (IllegalAccessException e) {
                        throw new LinkageError(field + " was just opened", e);
                    }
                }
            }
        }
    }
}
