package io.quorate.kernel;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What a sample yields, as it passes between processes: lists of keys or records at which to cut. */
record SampledBounds(List<List<byte[]>> lists) {
    @FunctionalInterface
    interface Sampler {
        SampledBounds take() throws IOException, JobFailure;
    }

    /** Takes the sample, unless other processes have. */
    static SampledBounds shared(SampleExchange exchange, String sample, Sampler sampler)
            throws IOException, JobFailure {
        Optional<byte[]> bounds = exchange.await(sample);
        if (bounds.isEmpty()) {
            try {
                bounds = Optional.of(sampler.take().encode());
            } finally {
                exchange.offer(sample, bounds);
            }
        }
        return decode(ByteBuffer.wrap(bounds.orElseThrow()));
    }

    private byte[] encode() {
        int boundBytes = lists.stream()
                .flatMap(List::stream)
                .mapToInt(bound -> Integer.BYTES + bound.length)
                .sum();
        ByteBuffer bytes = ByteBuffer.allocate(lists.size() * Integer.BYTES + boundBytes);
        for (List<byte[]> list : lists) {
            bytes.putInt(list.size());
            list.forEach(bound -> bytes.putInt(bound.length).put(bound));
        }
        return bytes.array();
    }

    private static SampledBounds decode(ByteBuffer bytes) {
        List<List<byte[]>> lists = new ArrayList<>();
        while (bytes.hasRemaining()) {
            byte[][] list = new byte[bytes.getInt()][];
            for (int index = 0; index < list.length; index++) {
                list[index] = new byte[bytes.getInt()];
                bytes.get(list[index]);
            }
            lists.add(List.of(list));
        }
        return new SampledBounds(lists);
    }
}
