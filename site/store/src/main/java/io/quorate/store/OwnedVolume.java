package io.quorate.store;

import com.google.common.reflect.AbstractInvocationHandler;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Set;

/**
 * Asks whose the store is before a file is made there, and before one gets a lasting name. A file that needs no sync is
 * asked for only once: another store lacks its draft, and so cannot get it. A proxy passes on even a method that is added later.
 */
final class OwnedVolume extends AbstractInvocationHandler {
    private static final Set<String> GUARDED = Set.of("create", "move");

    private final Volume volume;
    private final ByteString federationId;
    private final String site;

    private OwnedVolume(Volume volume, ByteString federationId, String site) {
        this.volume = volume;
        this.federationId = federationId;
        this.site = site;
    }

    static Volume of(Volume volume, ByteString federationId, String site) {
        return Reflection.newProxy(Volume.class, new OwnedVolume(volume, federationId, site));
    }

    @Override
    protected Object handleInvocation(Object proxy, Method method, Object[] arguments) throws Throwable {
        if (GUARDED.contains(method.getName())) {
            new StoreOwner(volume).require(federationId, site);
        }
        try {
            return method.invoke(volume, arguments);
        } catch (InvocationTargetException e) {
            throw e.getCause();
        }
    }
}
