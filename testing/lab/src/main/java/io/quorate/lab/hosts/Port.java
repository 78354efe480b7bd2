package io.quorate.lab.hosts;

/** Every port that a host listens on for other hosts, as an offset from the bundle's first. */
enum Port {
    COORDINATOR(0),
    CONSOLE(1),
    MASTER(2),
    MASTER_PAGE(3),
    NAME_NODE(4),
    NAME_NODE_PAGE(5),
    DATA_NODE(6),
    DATA_NODE_PAGE(7),
    DATA_NODE_CALLS(8),
    WORKER_PAGE(9),
    // Spark tries the next 16 while a dying predecessor holds one of these.
    DRIVER(20),
    DRIVER_BLOCKS(40),
    EXECUTOR_BLOCKS(60),
    /** The first of {@link #WORKER_PORTS}. */
    WORKER(100);

    static final int WORKER_PORTS = 200;
    static final int COUNT = 320;

    final int offset;

    Port(int offset) {
        this.offset = offset;
    }
}
