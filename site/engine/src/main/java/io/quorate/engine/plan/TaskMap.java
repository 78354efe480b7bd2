package io.quorate.engine.plan;

import com.google.common.collect.Iterators;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A value for some of one round's tasks, in the order of their numbers. All machines wait while a hundred thousand kept maps are entered,
 * and an array takes a tenth of a tree's time. Its views cannot change it.
 */
final class TaskMap<V> extends AbstractMap<Integer, V> {
    private final int first;
    private final BitSet present = new BitSet();
    private final List<V> values = new ArrayList<>();
    private int size;

    /** @param first no task has a lower number */
    TaskMap(int first) {
        this.first = first;
    }

    @Override
    public int size() {
        return size;
    }

    @Override
    public boolean containsKey(Object key) {
        return key instanceof Integer task && task >= first && present.get(task - first);
    }

    @Override
    public V get(Object task) {
        return containsKey(task) ? values.get((Integer) task - first) : null;
    }

    @Override
    public V put(Integer task, V value) {
        int index = task - first;
        if (index >= values.size()) {
            values.addAll(Collections.nCopies(Math.max(index + 1, 2 * values.size()) - values.size(), null));
        }
        size += present.get(index) ? 0 : 1;
        present.set(index);
        return values.set(index, value);
    }

    @Override
    public V remove(Object task) {
        if (!containsKey(task)) {
            return null;
        }
        size--;
        present.clear((Integer) task - first);
        return values.set((Integer) task - first, null);
    }

    @Override
    public void clear() {
        present.clear();
        values.clear();
        size = 0;
    }

    @Override
    public Set<Entry<Integer, V>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public int size() {
                return size;
            }

            @Override
            public Iterator<Entry<Integer, V>> iterator() {
                return Iterators.transform(
                        present.stream().iterator(), index -> Map.entry(first + index, values.get(index)));
            }
        };
    }
}
