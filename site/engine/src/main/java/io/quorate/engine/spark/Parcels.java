package io.quorate.engine.spark;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InvalidClassException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Java's serialisation without its descriptions of classes. Spark would write, parse and look up some twenty of those for each
 * task, which cost a driver more than its planning. A class is named with a checksum of its fields instead, so a machine with
 * another build fails, and misreads nothing.
 */
final class Parcels {
    private static final ClassValue<String> LABELS = new ClassValue<>() {
        @Override
        protected String computeValue(Class<?> type) {
            ObjectStreamClass description = ObjectStreamClass.lookupAny(type);
            return type.getName() + " " + Arrays.toString(description.getFields()).hashCode();
        }
    };

    private static final Map<String, ObjectStreamClass> BY_LABEL = new ConcurrentHashMap<>();

    private Parcels() {}

    static byte[] pack(Object message) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream out = new ObjectOutputStream(bytes) {
            @Override
            protected void writeClassDescriptor(ObjectStreamClass description) throws IOException {
                writeUTF(LABELS.get(description.forClass()));
            }
        }) {
            out.writeObject(message);
        }
        return bytes.toByteArray();
    }

    static Object unpack(byte[] parcel) throws IOException {
        try (ObjectInputStream in = new ObjectInputStream(new ByteArrayInputStream(parcel)) {
            @Override
            protected ObjectStreamClass readClassDescriptor() throws IOException, ClassNotFoundException {
                return describe(readUTF());
            }

            @Override
            protected Class<?> resolveClass(ObjectStreamClass description) {
                return description.forClass();
            }
        }) {
            return in.readObject();
        } catch (ClassNotFoundException e) {
            throw new IOException("the driver and this machine have different builds", e);
        }
    }

    private static ObjectStreamClass describe(String label) throws ClassNotFoundException, InvalidClassException {
        ObjectStreamClass known = BY_LABEL.get(label);
        if (known == null) {
            Class<?> type = Class.forName(label.substring(0, label.indexOf(' ')), false, Parcels.class.getClassLoader());
            if (!LABELS.get(type).equals(label)) {
                throw new InvalidClassException(type.getName(), "the driver and this machine have different builds");
            }
            known = ObjectStreamClass.lookupAny(type);
            BY_LABEL.put(label, known);
        }
        return known;
    }
}
