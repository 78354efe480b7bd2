package io.quorate.faults.store;

import io.quorate.faults.control.Fault;
import io.quorate.faults.control.Node;
import io.quorate.store.StoreHook;
import java.io.IOException;
import java.util.Optional;

/** A store that is full, or serves clients what it does not hold. */
public final class StoreFaults implements StoreHook {
    private final Optional<Node> node = Node.ofThisProcess();

    @Override
    public void beforeWrite(String path) throws IOException {
        if (node.isPresent()) {
            node.get().failIfFull(Fault.Disk.STORE);
        }
    }

    @Override
    public void served(byte[] bytes, int offset, int length) {
        if (length > 0
                && node.flatMap(self -> self.lie(Fault.Trick.WRONG_BYTES)).isPresent()) {
            bytes[offset + length / 2] ^= 1;
            node.orElseThrow().log("lie-wrong-bytes", "changed a piece of " + length + " bytes on its way to a client");
        }
    }
}
