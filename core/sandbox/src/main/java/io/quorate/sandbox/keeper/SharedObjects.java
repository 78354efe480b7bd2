package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.Errno.EACCES;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.linux.Descriptor;
import io.quorate.sandbox.linux.Linux;
import java.util.LinkedHashSet;
import java.util.Set;

/** Notices a task that seeks shared memory, a semaphore or a queue of the site's. */
final class SharedObjects {
    /** Linux lets 32,768 of each of the three kinds exist at once. The oldest are forgotten. */
    private static final int MOST_OWN = 1 << 17;

    private final Encounters met;
    private final Set<String> own = new LinkedHashSet<>();

    SharedObjects(Encounters met) {
        this.met = met;
    }

    /** Each call's name begins with its kind. */
    private static String objectOf(String call, long number) {
        return call.substring(0, 3) + number;
    }

    Handling seekByKey(String call, int key) {
        met.meetIf(key != 0 && Linux.call(call, key, 0, 0) >= 0, Kind.IPC, call);
        return Handling.watch(number -> {
            if (number >= 0 && own.add(objectOf(call, number)) && own.size() > MOST_OWN) {
                own.remove(own.iterator().next());
            }
        });
    }

    void seekByNumber(String call, int number) {
        met.meetIf(!own.contains(objectOf(call, number)), Kind.IPC, call);
    }

    void seekQueue(String call, String name) {
        long result = Linux.call("mq_open", name, Linux.O_RDONLY, 0, 0);
        new Descriptor(result).close();
        met.meetIf(result >= 0 || result == EACCES, Kind.IPC, call);
    }
}
