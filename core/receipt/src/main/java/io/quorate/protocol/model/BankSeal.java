package io.quorate.protocol.model;

import com.google.protobuf.ByteString;
import io.quorate.protocol.wire.CurrencyTotal;
import io.quorate.protocol.wire.FileSeal;
import io.quorate.protocol.wire.Signed;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * A well-formed {@link FileSeal}, with the bytes that were signed. Whether the signature is good is another question.
 * Banks keep seals for years, so no rule here may ever become stricter.
 */
public final class BankSeal {
    /** What travels and is stored as one compressed frame: journal/sealed-deliveries.md. Every part holds whole frames. */
    public static final int FRAME_BYTES = 4 * Manifests.CHUNK_BYTES;

    /** A receiver keeps the digests of a part's chunks in memory, 512 KiB for this size. */
    public static final int MAX_PART_BYTES = 1 << 30;

    /** Their digests take 128 KiB. */
    public static final int MAX_PARTS = 4_096;

    /** Far more corrections than a night has time for. */
    public static final int MAX_SERIAL = 999;

    /** Room for those digests, and a total for each of the 17,576 possible currencies. */
    public static final int MAX_PAYLOAD_BYTES = 1 << 20;

    /** Small files that one call may carry. A site holds its bank's other calls up while it signs for them. */
    public static final int MAX_BATCH = 64;

    public static final String BANK_RULE = "8 of A-Z 0-9";

    private static final Pattern BANK = Pattern.compile("[A-Z0-9]{8}");
    private static final Pattern CURRENCY = Pattern.compile("[A-Z]{3}");
    private static final Pattern AMOUNT = Pattern.compile("[1-9][0-9]{0,30}");
    private static final String BEFORE_SERIAL = "~";

    private final Signed signed;
    private final FileSeal content;
    private final ByteString digest;

    private BankSeal(Signed signed, FileSeal content) {
        this.signed = signed;
        this.content = content;
        this.digest = new Hasher("quorate file seal")
                .add(signed.getSigner())
                .add(signed.getPayload())
                .finish();
    }

    /** Empty unless the payload is a well-formed seal. */
    public static Optional<BankSeal> read(Signed signed) {
        return Optional.of(signed.getPayload())
                .filter(payload -> payload.size() <= MAX_PAYLOAD_BYTES)
                .flatMap(payload -> Unpadded.parse(payload, FileSeal.getDefaultInstance()))
                .filter(content -> hasPlace(content) && hasParts(content) && hasTotals(content))
                .map(content -> new BankSeal(signed, content));
    }

    /** The same, and empty too unless one of the federation's clients has signed it. */
    public static Optional<BankSeal> open(SignatureVerifier verifier, Signed signed) {
        return read(signed)
                .filter(seal -> verifier.openFromClient(signed, FileSeal.getDefaultInstance())
                        .isPresent());
    }

    public static boolean isBank(String code) {
        return BANK.matcher(code).matches();
    }

    /** The joined SHA-256s of the chunks of some bytes that start at a chunk's start. */
    public static ByteString chunkDigests(byte[] bytes, int offset, int length) {
        ByteString.Output digests = ByteString.newOutput();
        MessageDigest sha256 = Hasher.newSha256();
        for (int done = 0; done < length; done += Manifests.CHUNK_BYTES) {
            sha256.update(bytes, offset + done, Math.min(Manifests.CHUNK_BYTES, length - done));
            digests.write(sha256.digest(), 0, Digests.BYTES);
        }
        return digests.toByteString();
    }

    public Signed signed() {
        return signed;
    }

    public FileSeal content() {
        return content;
    }

    /** What sites sign for. It covers the signer's name, since they vouch that this client was the bank's. */
    public ByteString digest() {
        return digest;
    }

    /**
     * The file's path in its night: {@code BANK/NAME}, or {@code BANK/NAME~SERIAL} for a replacement. A site gives a path to one
     * seal, and then only to its rival in the bank's close. So a replacement changes no dataset that is bound.
     */
    public String path() {
        return pathOfSerial(content.getSerial());
    }

    /** The path of the file that this one replaces, or of one before that. */
    public String pathOfSerial(int serial) {
        return content.getBank() + "/" + content.getName() + (serial == 1 ? "" : BEFORE_SERIAL + serial);
    }

    /** What the paths of a file and of its replacements have in common. */
    public static String withoutSerial(String path) {
        int end = path.lastIndexOf(BEFORE_SERIAL);
        return end < 0 ? path : path.substring(0, end);
    }

    public int parts() {
        return content.getPartDigests().size() / Digests.BYTES;
    }

    public long offsetOfPart(int index) {
        return (long) index * content.getPartBytes();
    }

    /** Only the last part is shorter. */
    public int lengthOfPart(int index) {
        return (int) Math.min(content.getPartBytes(), content.getLengthBytes() - offsetOfPart(index));
    }

    public ByteString digestOfPart(int index) {
        return content.getPartDigests().substring(index * Digests.BYTES, (index + 1) * Digests.BYTES);
    }

    public boolean hasPayments() {
        return content.getTotalsCount() > 0;
    }

    /**
     * What the register keeps of a file with payments, so that they are settled once: the first eight bytes of its digest. Two
     * that agree by chance only have the second refused, to about one bank in ten million that has sent two million files.
     */
    public Optional<Long> payments() {
        return hasPayments()
                ? Optional.of(content.getDigest().asReadOnlyByteBuffer().getLong())
                : Optional.empty();
    }

    private static boolean hasPlace(FileSeal seal) {
        return isBank(seal.getBank())
                && Nights.isValid(seal.getNight())
                && Names.isValid(seal.getName())
                && seal.getSerial() >= 1
                && seal.getSerial() <= MAX_SERIAL
                && seal.getReplaces().size() == (seal.getSerial() == 1 ? 0 : Digests.BYTES);
    }

    private static boolean hasParts(FileSeal seal) {
        long partBytes = seal.getPartBytes();
        return seal.getDigest().size() == Digests.BYTES
                && partBytes >= FRAME_BYTES
                && partBytes <= MAX_PART_BYTES
                && Long.bitCount(partBytes) == 1
                && seal.getLengthBytes() >= 0
                && seal.getLengthBytes() <= MAX_PARTS * partBytes
                && seal.getPartDigests().size() == (seal.getLengthBytes() + partBytes - 1) / partBytes * Digests.BYTES;
    }

    private static boolean hasTotals(FileSeal seal) {
        if (seal.getRejectedLines() < 0
                || seal.getRejectedLines() > seal.getLines()
                || seal.getLines() > seal.getLengthBytes()) {
            return false;
        }
        long uncounted = seal.getLines() - seal.getRejectedLines();
        String former = "";
        for (CurrencyTotal total : seal.getTotalsList()) {
            if (!CURRENCY.matcher(total.getCurrency()).matches()
                    || total.getCurrency().compareTo(former) <= 0
                    || !AMOUNT.matcher(total.getAmount()).matches()
                    || total.getLines() <= 0
                    || total.getLines() > uncounted) {
                return false;
            }
            uncounted -= total.getLines();
            former = total.getCurrency();
        }
        return uncounted == 0;
    }
}
