package io.quorate.hadoop.task;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.io.serializer.SerializationFactory;
import org.apache.hadoop.io.serializer.Serializer;

/** Serialises objects of exactly one class, as the job's configuration says. */
final class Encoder {
    private final Class<?> type;
    private final String role;
    private final Serializer<Object> serializer;
    private final BytesBuilder bytes = new BytesBuilder();

    @SuppressWarnings("unchecked") // Every object is checked against the class.
    Encoder(Configuration configuration, Class<?> type, String role) throws IOException {
        this.type = type;
        this.role = role;
        this.serializer = new SerializationFactory(configuration).getSerializer((Class<Object>) type);
        if (serializer == null) {
            throw new IOException("io.serializations has nothing for " + type.getName() + ", the class of the " + role);
        }
        OutputStream plain = new OutputStream() {
            @Override
            public void write(int value) {
                bytes.append(value);
            }

            @Override
            public void write(byte[] source, int offset, int length) {
                bytes.append(source, offset, length);
            }
        };
        serializer.open(new DataOutputStream(plain) {
            // The task's lock is held, and a second costs as much as the copy.
            @Override
            @SuppressWarnings("UnsynchronizedOverridesSynchronized")
            public void write(byte[] source, int offset, int length) {
                bytes.append(source, offset, length);
            }
        });
    }

    /** Valid until the next call. */
    Bytes encode(Object object) throws IOException {
        if (object.getClass() != type) {
            throw new IOException("the " + role + " is declared as " + type.getName() + ", but is a "
                    + object.getClass().getName());
        }
        bytes.clear();
        serializer.serialize(object);
        return bytes;
    }
}
