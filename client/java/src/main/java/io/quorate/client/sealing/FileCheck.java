package io.quorate.client.sealing;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.quorate.api.Bytes;
import io.quorate.jobs.ControlTotals;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.wire.FileSeal;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;

/** One read of a bank's file, on all cores, which gives all that its seal says of it. */
public final class FileCheck {
    /** About one block of HDFS once it is compressed, and four seconds of a link of 200 Mbit/s. */
    public static final int PART_BYTES = 256 << 20;

    /** What one thread takes at a time. The lines' overlap is then read twice, which costs 3%. */
    private static final int STRETCH_BYTES = 2 << 20;

    /** Keeps some tens of threads busy. A stretch that waits for one holds no buffer. */
    private static final int STRETCHES_AHEAD = 128;

    private static final ThreadLocal<byte[]> BUFFER =
            ThreadLocal.withInitial(() -> new byte[1 + STRETCH_BYTES + ControlTotals.LOOKAHEAD_BYTES]);

    private record Stretch(int lengthBytes, ByteString chunkDigests, ControlTotals totals) {}

    private final BankFile file;
    private final String bank;
    private final int partBytes;
    private final ControlTotals totals = new ControlTotals();
    private final MessageDigest whole = Hasher.newSha256();
    private final MessageDigest part = Hasher.newSha256();
    private final ByteString.Output partDigests = ByteString.newOutput();
    private long doneBytes;
    private ByteString digest = ByteString.EMPTY;

    private FileCheck(BankFile file, String bank, int partBytes) {
        this.file = file;
        this.bank = bank;
        this.partBytes = partBytes;
    }

    /** The listener is told of the bytes of each stretch that is done. */
    public static FileCheck run(
            BankFile file, String bank, int partBytes, ExecutorService threads, LongConsumer onBytes)
            throws IOException, InterruptedException {
        FileCheck check = new FileCheck(file, bank, partBytes);
        int stretchBytes = Math.min(STRETCH_BYTES, partBytes);
        Deque<Future<Stretch>> ahead = new ArrayDeque<>();
        try {
            for (long next = 0; check.doneBytes < file.lengthBytes(); ) {
                for (; next < file.lengthBytes() && ahead.size() < STRETCHES_AHEAD; next += stretchBytes) {
                    long start = next;
                    int length = (int) Math.min(stretchBytes, file.lengthBytes() - start);
                    ahead.add(threads.submit(() -> check.read(start, length)));
                }
                Stretch stretch = ahead.remove().get();
                check.append(stretch);
                onBytes.accept(stretch.lengthBytes());
            }
        } catch (ExecutionException failure) {
            Throwables.throwIfInstanceOf(failure.getCause(), IOException.class);
            throw new IllegalStateException(failure.getCause());
        } finally {
            ahead.forEach(unwanted -> unwanted.cancel(false));
        }
        file.requireUnchanged();
        check.digest = ByteString.copyFrom(check.whole.digest());
        return check;
    }

    public BankFile file() {
        return file;
    }

    public ControlTotals totals() {
        return totals;
    }

    /** The seal of the night's first file of this name. */
    public FileSeal.Builder sealFor(String night) {
        FileSeal.Builder seal = FileSeal.newBuilder()
                .setBank(bank)
                .setNight(night)
                .setName(file.name())
                .setSerial(1)
                .setLengthBytes(file.lengthBytes())
                .setDigest(digest)
                .setPartBytes(partBytes)
                .setPartDigests(partDigests.toByteString())
                .setLines(totals.tally().lines())
                .setRejectedLines(totals.tally().rejected());
        totals.byCurrency()
                .forEach((currency, total) -> seal.addTotalsBuilder()
                        .setCurrency(currency)
                        .setLines(total.lines())
                        .setAmount(total.amount().toString()));
        return seal;
    }

    /** The lines and the digests come from one copy of the bytes. */
    private Stretch read(long start, int length) throws IOException {
        int before = start == 0 ? 0 : 1;
        int read = before + (int) Math.min(length + ControlTotals.LOOKAHEAD_BYTES, file.lengthBytes() - start);
        byte[] buffer = BUFFER.get();
        file.read(start - before, buffer, read);
        return new Stretch(
                length,
                BankSeal.chunkDigests(buffer, before, length),
                ControlTotals.of(bank, new Bytes().view(buffer, 0, read), before, before + length));
    }

    private void append(Stretch stretch) {
        totals.append(stretch.totals());
        whole.update(stretch.chunkDigests().asReadOnlyByteBuffer());
        part.update(stretch.chunkDigests().asReadOnlyByteBuffer());
        doneBytes += stretch.lengthBytes();
        if (doneBytes % partBytes == 0 || doneBytes == file.lengthBytes()) {
            byte[] ofPart = part.digest();
            partDigests.write(ofPart, 0, ofPart.length);
        }
    }
}
