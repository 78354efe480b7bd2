package io.quorate.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.model.Unpadded;
import io.quorate.protocol.wire.Signed;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The seals that a coordinator has admitted and acknowledged. Its caller takes turns for each bank. See {@link SealPaths}. */
public final class SealLedger {
    /** The largest seal, with its signer and signature. */
    static final int MAX_SEAL_BYTES = BankSeal.MAX_PAYLOAD_BYTES + 1_024;

    /** A night's name and a path. */
    private static final int MAX_PLACE_BYTES = 512;

    /** Twice the files that a bank may deliver in a night. */
    private static final int MAX_PAYMENTS = 100_000;

    private static final Pattern FOLDER = Pattern.compile("[0-9a-f]{64}-([0-9]{1,14})-([0-9]{1,4})");

    private final Volume volume;

    /** A seal that was admitted, whether or not its parts have come. */
    public record Admission(long lengthBytes, int parts) {}

    SealLedger(Volume volume) {
        this.volume = volume;
    }

    /** It promises nothing, so it is not synced. The join of the parts makes the mark durable. */
    public void admit(BankSeal seal) throws IOException {
        if (!new SealedParts(volume).isAdmitted(seal)) {
            volume.create(SealPaths.folderOf(seal) + "/" + SealPaths.ADMITTED).close();
        }
    }

    /** In no order. */
    public List<String> nights() throws IOException {
        return volume.namesIn(StorePaths.SEALS).stream().filter(Nights::isValid).toList();
    }

    public List<Admission> admissions(String night, String bank) throws IOException {
        return volume.namesIn(SealPaths.partsOfBank(night, bank)).stream()
                .map(FOLDER::matcher)
                .filter(Matcher::matches)
                .map(name -> new Admission(Long.parseLong(name.group(1)), Integer.parseInt(name.group(2))))
                .toList();
    }

    /** Returns once the seal is durable under its path, and its payments count as sent. */
    public void hold(BankSeal seal) throws IOException {
        holdAll(List.of(seal));
    }

    /** The same for seals whose names and bytes differ. */
    public void holdAll(List<BankSeal> seals) throws IOException {
        Map<String, ByteString> held = new HashMap<>();
        seals.forEach(seal -> held.put(
                SealPaths.held(seal.content().getNight(), seal.path()),
                seal.signed().toByteString()));
        SealPaths.writeAll(volume, held);
        Map<String, ByteString> sent = new HashMap<>();
        for (BankSeal seal : seals) {
            if (!isReplaced(seal)) {
                forgetFormersOf(seal);
                if (seal.hasPayments()) {
                    sent.put(SealPaths.sent(seal), ByteString.copyFromUtf8(placeOf(seal)));
                }
            }
        }
        SealPaths.writeAll(volume, sent);
    }

    private void forgetFormersOf(BankSeal seal) throws IOException {
        // What was replaced does not count, so it may come again: it may have been sent for the wrong night.
        // But what a correction replaces was in the close, and may have been settled.
        for (int serial = 1;
                !seal.content().getIsCorrection() && serial < seal.content().getSerial();
                serial++) {
            Optional<BankSeal> former = held(seal.content().getNight(), seal.pathOfSerial(serial));
            if (former.isPresent()) {
                forgetSent(former.get());
            }
        }
    }

    /** Any close that the site has signed for may yet be bound, so the payments are added to those of earlier ones. */
    public void markClosing(String night, String bank, Set<Long> payments) throws IOException {
        SortedSet<Long> all = new TreeSet<>(paymentsBeingClosed(night, bank));
        all.addAll(payments);
        checkArgument(all.size() <= MAX_PAYMENTS, "the closes of night %s list too many files", night);
        ByteBuffer bytes = ByteBuffer.allocate(all.size() * Long.BYTES);
        all.forEach(bytes::putLong);
        SealPaths.write(volume, SealPaths.closing(night, bank), ByteString.copyFrom(bytes.array()));
    }

    public List<Long> paymentsBeingClosed(String night, String bank) throws IOException {
        LongBuffer stored = SealPaths.read(volume, SealPaths.closing(night, bank), MAX_PAYMENTS * Long.BYTES)
                .orElse(ByteString.EMPTY)
                .asReadOnlyByteBuffer()
                .asLongBuffer();
        long[] payments = new long[stored.remaining()];
        stored.get(payments);
        return Longs.asList(payments);
    }

    public boolean isClosing(String night, String bank) throws IOException {
        return SealPaths.exists(volume, SealPaths.closing(night, bank));
    }

    /** Empty if there is none, or the file is damaged. The signature is not checked. */
    public Optional<BankSeal> held(String night, String path) throws IOException {
        return sealIn(SealPaths.read(volume, SealPaths.held(night, path), MAX_SEAL_BYTES), night, path);
    }

    static Optional<BankSeal> sealIn(Optional<ByteString> file, String night, String path) {
        return file.flatMap(bytes -> Unpadded.parse(bytes, Signed.getDefaultInstance()))
                .flatMap(BankSeal::read)
                .filter(seal ->
                        seal.content().getNight().equals(night) && seal.path().equals(path));
    }

    /** Whether the store has a file for the seal, which it does not read. */
    public boolean isHeld(BankSeal seal) throws IOException {
        try {
            return volume.lengthBytes(SealPaths.held(seal.content().getNight(), seal.path())) > 0;
        } catch (FileNotFoundException | NoSuchFileException gone) {
            return false;
        }
    }

    /** Deletes all of the night. The payments of a file that does not stay sent may then come again, as for the right night. */
    public void deleteNight(String night, Predicate<BankSeal> staysSent) throws IOException {
        for (String bank : banks(night)) {
            for (String path : heldPaths(night, bank)) {
                Optional<BankSeal> seal = held(night, path).filter(staysSent.negate());
                if (seal.isPresent()) {
                    forgetSent(seal.get());
                }
            }
        }
        volume.delete(SealPaths.night(night));
    }

    /** In order. */
    public List<String> banks(String night) throws IOException {
        return volume.namesIn(SealPaths.held(night)).stream()
                .filter(BankSeal::isBank)
                .sorted()
                .toList();
    }

    /** In order. */
    public List<String> heldPaths(String night, String bank) throws IOException {
        List<String> paths = new ArrayList<>();
        volume.forEachName(SealPaths.held(night, bank), name -> paths.add(bank + "/" + name));
        paths.sort(null);
        return paths;
    }

    /** The {@linkplain #placeOf place} of a file of this bank that has the same bytes and was not replaced before the close. It outlasts its night. */
    public Optional<String> placeOfSameBytes(BankSeal seal) throws IOException {
        return SealPaths.read(volume, SealPaths.sent(seal), MAX_PLACE_BYTES).map(ByteString::toStringUtf8);
    }

    /** The held files of this bank that count as sent, and have these {@linkplain BankSeal#payments payments}. */
    public List<BankSeal> heldWith(String bank, long payments) throws IOException {
        String start = HexFormat.of().toHexDigits(payments);
        String folder = SealPaths.sentLike(bank, start);
        List<BankSeal> found = new ArrayList<>();
        volume.forEachName(folder, name -> {
            if (name.startsWith(start)) {
                heldAt(SealPaths.read(volume, folder + "/" + name, MAX_PLACE_BYTES)
                                .orElse(ByteString.EMPTY)
                                .toStringUtf8())
                        .ifPresent(found::add);
            }
        });
        return found;
    }

    /** Empty once its night has been deleted. */
    public Optional<BankSeal> heldAt(String place) throws IOException {
        int slash = place.indexOf('/');
        return slash < 0 ? Optional.empty() : held(place.substring(0, slash), place.substring(slash + 1));
    }

    /** {@code NIGHT/BANK/NAME[~SERIAL]} */
    public static String placeOf(BankSeal seal) {
        return seal.content().getNight() + "/" + seal.path();
    }

    /** Its payments may then come again. */
    public void forgetSent(BankSeal seal) throws IOException {
        if (placeOfSameBytes(seal).equals(Optional.of(placeOf(seal)))) {
            volume.delete(SealPaths.sent(seal));
        }
    }

    private boolean isReplaced(BankSeal seal) throws IOException {
        return held(seal.content().getNight(), seal.pathOfSerial(seal.content().getSerial() + 1))
                .filter(next -> !next.content().getIsCorrection())
                .isPresent();
    }
}
