package io.quorate.kernel;

/**
 * Restores the records that a {@link Packer} was given. Whatever the bytes are, it stays within the piece and the target.
 * Each value is written as a word that ends where the value does, and the next column overwrites what lies before it.
 */
final class Unpacker {
    private final byte[] packed;
    private final int end;
    private final byte[] target;
    private int position;
    private int recordBytes;
    private PairLoops loops;

    /** Of the block that is being restored: where its first record starts, and how many have the form. */
    private int first;

    private int count;

    private Unpacker(byte[] packed, int start, int length, byte[] target) {
        this.packed = packed;
        this.position = start;
        this.end = start + length;
        this.target = target;
    }

    /** Eight bytes must follow the packed ones, as a trailer's do. Returns how many records at the start have the form. */
    static int unpack(byte[] packed, int start, int length, byte[] target, int offset, int recordsLength)
            throws Trailer.Damage {
        return new Unpacker(packed, start, length, target).restore(offset, offset + recordsLength);
    }

    private int restore(int offset, int limit) throws Trailer.Damage {
        int words = takeByte();
        int header = Long.BYTES * (words >> 4 | (words & 0xF) << Byte.SIZE);
        recordBytes = Records.sizeOfSimple(header);
        require(recordBytes > Long.BYTES);
        loops = PairLoops.ofWords(recordBytes / Long.BYTES);
        int leading = 0;
        for (first = offset; position < end; ) {
            count = takeVarint();
            int others = takeVarint();
            require((long) count * recordBytes + others <= limit - first);
            leading = first == offset ? count : leading;
            if (count > 0) {
                restoreColumns(header);
                first += count * recordBytes;
            }
            if (others > 0) {
                System.arraycopy(packed, take(others), target, first, others);
                first += others;
            }
        }
        require(first == limit);
        return leading;
    }

    private void restoreColumns(int header) throws Trailer.Damage {
        for (int stop = recordBytes, width; stop > 2; stop -= width) {
            int kind = takeByte();
            int size = kind >> Packer.WIDTH_BITS;
            width = 1 + (kind & ((1 << Packer.WIDTH_BITS) - 1));
            require(width <= stop - 2);
            if (size == 0) {
                restorePlain(take(count * width), width, stop);
            } else {
                restoreCoded(stop, width, size == FieldCoder.MANY_VALUES ? takeByte() : size);
            }
        }
        loops.writeHeaders(header, target, first, count);
    }

    private void restorePlain(int start, int width, int stop) {
        if (stop >= Long.BYTES) {
            loops.copyFromColumn(packed, start, width, count, target, first + stop - Long.BYTES);
            return;
        }
        for (int index = 0; index < count; index++) {
            long word = Records.readLittle(packed, start + index * width) << (Long.SIZE - Byte.SIZE * width);
            put(target, first + stop + index * recordBytes, stop, word);
        }
    }

    private void restoreCoded(int stop, int width, int size) throws Trailer.Damage {
        int shape = takeByte();
        boolean hasEscapes = (shape & FieldCoder.HAS_ESCAPES) != 0;
        require(size > 0);
        int bits = hasEscapes ? Byte.SIZE : FieldCoder.bitsFor(size);
        long[] dictionary = new long[1 << bits];
        takeValues(dictionary, size, width, shape & 0xF, shape >> 4 & 7);
        int codes = take((count * bits + 7) >> 3);
        int codesEnd = position;
        // Only one way to write a column passes, so that every flip is found.
        require((count * bits & 7) == 0 || (packed[codesEnd - 1] & 0xFF) >> (count * bits & 7) == 0);
        if (!hasEscapes && stop >= Long.BYTES) {
            require(loops.decode(packed, codes, bits, dictionary, size, count, target, first + stop - Long.BYTES));
            return;
        }
        byte[] records = target;
        int stride = recordBytes;
        long eightCodes = 0;
        for (int index = 0, at = first + stop, last = count; index < last; index++, at += stride) {
            if ((index & 7) == 0) {
                eightCodes = Records.readLittle(packed, codes + (index >> 3) * bits);
            }
            int code = (int) eightCodes & (dictionary.length - 1);
            eightCodes >>>= bits;
            put(records, at, stop, code < size ? dictionary[code] : takeEscaped(code, width));
        }
        require(hasEscapes == (position > codesEnd));
    }

    /** Each in the highest bytes of its word. All share so many bytes at their start and at their end. */
    private void takeValues(long[] dictionary, int size, int width, int leading, int trailing) throws Trailer.Damage {
        int rest = width - leading - trailing;
        require(size == 1 ? leading == width && trailing == 0 : rest > 0);
        int shift = Long.SIZE - Byte.SIZE * width;
        long shared = Records.readLittle(packed, take(leading + trailing));
        long trailingPart = trailing == 0 ? 0 : shared >>> (Byte.SIZE * leading) << (Long.SIZE - Byte.SIZE * trailing);
        long base = (leading == 0 ? 0 : shared & Records.maskOfBytes(leading)) << shift | trailingPart;
        long restMask = rest == 0 ? 0 : Records.maskOfBytes(rest);
        int restShift = shift + Byte.SIZE * leading;
        for (int code = 0, from = take(size * rest); code < size; code++, from += rest) {
            dictionary[code] = base | (Records.readLittle(packed, from) & restMask) << restShift;
        }
    }

    private long takeEscaped(int code, int width) throws Trailer.Damage {
        require(code == FieldCoder.ESCAPED);
        return Records.readLittle(packed, take(width)) << (Long.SIZE - Byte.SIZE * width);
    }

    /**
     * Writes the word so that it ends here, but nothing before its record.
     *
     * @param stop how far that is into the record
     */
    private static void put(byte[] target, int end, int stop, long word) {
        if (stop >= Long.BYTES) {
            Records.writeLittle(target, end - Long.BYTES, word);
        } else {
            long after = Records.readLittle(target, end - stop) & ~Records.maskOfBytes(stop);
            Records.writeLittle(target, end - stop, after | word >>> (Long.SIZE - Byte.SIZE * stop));
        }
    }

    private int takeByte() throws Trailer.Damage {
        return packed[take(1)] & 0xFF;
    }

    /** Of up to three bytes, which is enough for {@link Packer#MOST_BYTES}. */
    private int takeVarint() throws Trailer.Damage {
        int value = 0;
        for (int shift = 0; ; shift += 7) {
            int part = takeByte();
            value |= (part & 0x7F) << shift;
            if (part < 0x80) {
                return value;
            }
            require(shift < 14);
        }
    }

    /** Passes so many bytes, and returns where they start. */
    private int take(int bytes) throws Trailer.Damage {
        require(bytes <= end - position);
        position += bytes;
        return position - bytes;
    }

    private static void require(boolean condition) throws Trailer.Damage {
        if (!condition) {
            throw new Trailer.Damage("a piece cannot be unpacked");
        }
    }
}
