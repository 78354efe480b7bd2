package io.quorate.protocol.simulation;

/** Weighs a coordinator when it knows the most: as its engine ends its own scan, and each further stripe's maps. Weighing is slow. */
final class HeapWatch {
    private static final long LOOK_MILLIS = 1_000;

    private final Scenario scenario;
    private final Node node;
    private final int maps;
    private int nextStripes;
    private long mostBytes;

    HeapWatch(Scenario scenario, Node node, int maps, int ownStripes) {
        this.scenario = scenario;
        this.node = node;
        this.maps = maps;
        nextStripes = ownStripes;
        look();
    }

    long mostBytes() {
        return mostBytes;
    }

    private void look() {
        if (node.isUp() && node.engine().computed().size() >= nextStripes * maps) {
            nextStripes++;
            mostBytes = Math.max(mostBytes, node.bytesInMemory());
        }
        scenario.world.timeline().after(LOOK_MILLIS, this::look);
    }
}
