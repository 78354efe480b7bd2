package io.quorate.client;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.StatusRuntimeException;
import io.quorate.client.sealing.BankFile;
import io.quorate.client.sealing.FrameCache;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.wire.ReceiverServiceGrpc;
import io.quorate.transport.wire.Receivers;
import io.quorate.transport.wire.SealBatch;
import io.quorate.transport.wire.SmallFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;

/** Takes sealed files to one site, at that site's pace, and tries each again until the site signs for it or refuses it. */
final class Courier implements AutoCloseable {
    private static final long FIRST_PAUSE_MILLIS = 100;
    private static final long LONGEST_PAUSE_MILLIS = 2_000;

    /** Before compression. It leaves room in a call of 3 MiB, should the files not shrink. */
    private static final long BATCH_BYTES = 2 << 20;

    /** It is new if no site has listed its name. */
    record Parcel(BankFile file, BankSeal seal, boolean isNew) {}

    /** Is called on the courier's threads. */
    interface Listener {
        /** So many more bytes have left or were found there. Those that are sent again do not count. */
        void onProgress(String site, long bytes);

        void onStatement(String site, Parcel parcel, Signed statement);

        void onFailure(String site, Parcel parcel, SiteFailure failure, boolean isRefusal);

        /** The client itself cannot go on. */
        void onOwnFailure(RuntimeException failure);
    }

    private final SiteConnection site;
    private final ReceiverLanes lanes;
    private final FrameCache frames;
    private final SignatureVerifier verifier;
    private final Listener listener;
    private final Context.CancellableContext calls = Context.ROOT.withCancellation();
    private final ExecutorService fileThreads = Sealing.pool(Trip.FILES_AT_ONCE);
    private final ExecutorService partThreads = Sealing.pool(Trip.LANES);

    Courier(
            SiteConnection site,
            ReceiverLanes lanes,
            FrameCache frames,
            SignatureVerifier verifier,
            Listener listener) {
        this.site = site;
        this.lanes = lanes;
        this.frames = frames;
        this.verifier = verifier;
        this.listener = listener;
    }

    /** Returns at once. */
    void start(List<Parcel> parcels) {
        List<List<Parcel>> batches = batchesOf(parcels);
        batches.stream()
                .filter(batch -> batch.size() > 1)
                .forEach(batch -> partThreads.execute(calls.wrap(() -> pursueTogether(batch))));
        batches.stream().filter(batch -> batch.size() == 1).forEach(this::startEach);
    }

    @Override
    public void close() {
        calls.close();
        fileThreads.shutdownNow();
        partThreads.shutdownNow();
        lanes.close();
    }

    /** A file that is not both small and new is a batch by itself. */
    private static List<List<Parcel>> batchesOf(List<Parcel> parcels) {
        List<List<Parcel>> batches = new ArrayList<>();
        List<Parcel> open = new ArrayList<>();
        long openBytes = 0;
        for (Parcel parcel : parcels) {
            long length = parcel.file().lengthBytes();
            if (!parcel.isNew() || length == 0 || length > BankSeal.FRAME_BYTES) {
                batches.add(List.of(parcel));
                continue;
            }
            long bytes = length + parcel.seal().signed().getSerializedSize();
            if (open.isEmpty() || open.size() == BankSeal.MAX_BATCH || openBytes + bytes > BATCH_BYTES) {
                open = new ArrayList<>();
                openBytes = 0;
                batches.add(open);
            }
            open.add(parcel);
            openBytes += bytes;
        }
        return batches;
    }

    private void startEach(List<Parcel> parcels) {
        parcels.forEach(parcel -> fileThreads.execute(calls.wrap(() -> pursue(parcel))));
    }

    /** It has one try. Each file's own trip then finds what is wrong with it, and is repeated. */
    private void pursueTogether(List<Parcel> batch) {
        try {
            try {
                List<Signed> statements = carry(batch);
                for (int index = 0; index < batch.size(); index++) {
                    listener.onProgress(site.name(), batch.get(index).file().lengthBytes());
                    listener.onStatement(site.name(), batch.get(index), statements.get(index));
                }
            } catch (StatusRuntimeException failure) {
                startEach(batch);
            }
        } catch (RuntimeException failure) {
            failUnlessClosed(failure);
        }
    }

    private List<Signed> carry(List<Parcel> batch) {
        SealBatch seals = SealBatch.newBuilder()
                .addAllSigned(Lists.transform(batch, parcel -> parcel.seal().signed()))
                .build();
        Receivers receivers = site.banks().admitSeals(seals);
        listener.onProgress(site.name(), 0);
        SmallFiles.Builder files = SmallFiles.newBuilder();
        batch.forEach(parcel ->
                files.addFilesBuilder().setSeal(parcel.seal().signed()).setFrame(frameOf(parcel, 0, 0)));
        var unused = lanes.call(
                receivers,
                true,
                channel -> ReceiverServiceGrpc.newBlockingStub(channel)
                        .withDeadline(Patience.after(site.patience().decision()))
                        .receiveFiles(files.build()));
        List<Signed> statements = site.banks().acknowledgeSeals(seals).getSignedList();
        for (int index = 0; index < batch.size(); index++) {
            Trip.requireStatement(
                    site,
                    verifier,
                    Iterables.get(statements, index, Signed.getDefaultInstance()),
                    batch.get(index).seal());
        }
        return statements;
    }

    private void failUnlessClosed(RuntimeException failure) {
        if (!calls.isCancelled()) {
            listener.onOwnFailure(failure);
        }
    }

    private void pursue(Parcel parcel) {
        Trip trip = new Trip(
                site,
                lanes,
                partThreads,
                parcel.seal(),
                (part, number) -> frameOf(parcel, part, number),
                bytes -> listener.onProgress(site.name(), bytes));
        if (parcel.isNew()) {
            trip.expectNothingThere();
        }
        try {
            for (long pause = FIRST_PAUSE_MILLIS;
                    !attempt(trip, parcel);
                    pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
                Thread.sleep(pause);
                site.channel().resetConnectBackoff();
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException failure) {
            failUnlessClosed(failure);
        }
    }

    /** Whether the site has signed or refused. */
    private boolean attempt(Trip trip, Parcel parcel) {
        try {
            listener.onStatement(site.name(), parcel, trip.attempt(verifier));
            return true;
        } catch (StatusRuntimeException failure) {
            boolean isRefusal = QuorumCall.isRefusal(failure.getStatus());
            listener.onFailure(site.name(), parcel, SiteFailure.of(failure.getStatus()), isRefusal);
            return isRefusal || calls.isCancelled();
        }
    }

    private ByteString frameOf(Parcel parcel, int part, int number) {
        try {
            return frames.frameAt(
                    parcel.file(), parcel.seal().offsetOfPart(part) + (long) number * BankSeal.FRAME_BYTES);
        } catch (IOException failure) {
            throw QuorateException.refused("read " + parcel.file().source(), failure);
        }
    }
}
