package io.quorate.kernel;

import io.quorate.api.Bytes;

/** The context of one split in a map of several. It has counters of its own, so their limit holds for each split. */
final class SplitContext extends TaskContext {
    private final TaskContext map;

    SplitContext(TaskContext map) {
        super(map.task);
        this.map = map;
    }

    @Override
    public void emit(Bytes key, Bytes value) {
        map.emit(key, value);
    }
}
