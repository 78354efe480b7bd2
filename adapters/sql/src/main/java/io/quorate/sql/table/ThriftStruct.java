package io.quorate.sql.table;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The integers and inner structs of a struct in Thrift's compact protocol, by their fields' numbers. This reads only the
 * types that the header of a Parquet page and an element of its schema have. A job's jar has no library that could.
 */
record ThriftStruct(Map<Integer, Long> integers, Map<Integer, ThriftStruct> structs) {
    private static final int STOP = 0;
    private static final int TRUE = 1;
    private static final int FALSE = 2;
    private static final int I8 = 3;
    private static final int I16 = 4;
    private static final int I32 = 5;
    private static final int I64 = 6;
    private static final int BINARY = 8;
    private static final int LIST = 9;
    private static final int STRUCT = 12;

    /** A page's header has three levels. Damaged bytes must not exhaust the stack. */
    private static final int MAX_DEPTH = 16;

    /** The bytes end early, or are not what the protocol allows. */
    static final class MalformedException extends Exception {
        private static final long serialVersionUID = 1;
    }

    static ThriftStruct read(ByteCursor in) throws MalformedException {
        return read(in, 0);
    }

    private static ThriftStruct read(ByteCursor in, int depth) throws MalformedException {
        if (depth > MAX_DEPTH) {
            throw new MalformedException();
        }
        ThriftStruct struct = new ThriftStruct(new HashMap<>(), new HashMap<>());
        int field = 0;
        for (int tag = readByte(in); tag != STOP; tag = readByte(in)) {
            field = fieldAfter(field, tag, in);
            switch (tag & 0xF) {
                case TRUE, FALSE -> {}
                case I8 -> struct.integers.put(field, (long) (byte) readByte(in));
                case I16, I32, I64 -> struct.integers.put(field, readZigzag(in));
                case BINARY -> {
                    for (long left = readVarint(in); left > 0; left--) {
                        var unused = readByte(in);
                    }
                }
                case STRUCT -> struct.structs.put(field, read(in, depth + 1));
                default -> throw new MalformedException();
            }
        }
        return struct;
    }

    /** Reads a struct up to the first element of a list, and returns how many there are. Only integers may come before it. */
    static long enterList(ByteCursor in, int wantedField) throws MalformedException {
        for (int field = 0; ; ) {
            int tag = readByte(in);
            field = fieldAfter(field, tag, in);
            if (field == wantedField && (tag & 0xF) == LIST) {
                int size = readByte(in) >> 4;
                return size == 0xF ? readVarint(in) : size;
            }
            if ((tag & 0xF) != I32) {
                throw new MalformedException();
            }
            var unused = readVarint(in);
        }
    }

    private static int fieldAfter(int previous, int tag, ByteCursor in) throws MalformedException {
        int step = tag >> 4;
        return step == 0 ? (int) readZigzag(in) : previous + step;
    }

    Optional<Long> integer(int field) {
        return Optional.ofNullable(integers.get(field));
    }

    long requireInteger(int field) throws MalformedException {
        return integer(field).orElseThrow(MalformedException::new);
    }

    Optional<ThriftStruct> struct(int field) {
        return Optional.ofNullable(structs.get(field));
    }

    private static long readZigzag(ByteCursor in) throws MalformedException {
        long value = readVarint(in);
        return (value >>> 1) ^ -(value & 1);
    }

    private static long readVarint(ByteCursor in) throws MalformedException {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = readByte(in);
            value |= (next & 0x7FL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
        throw new MalformedException();
    }

    private static int readByte(ByteCursor in) throws MalformedException {
        int next = in.read();
        if (next == ByteCursor.END) {
            throw new MalformedException();
        }
        return next;
    }
}
