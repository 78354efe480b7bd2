package io.quorate.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.JobJar;
import io.quorate.acceptance.harness.Lab;
import io.quorate.acceptance.jobs.ByFirstWord;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.wire.FolderProof;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Receipt;
import io.quorate.protocol.wire.Specification;
import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Results in folders: the statements of a dirty night, and what one bank can fetch, check and learn of them. */
@Order(46)
class StatementsIT {
    private static final String BANK = "bank=BK07NL2A";
    private static final String JOB = "--input stated --job statements --stripes 6 --prefer a,c";

    private static Lab lab;
    private static String settlement;
    private static String digest;
    private static Path whole;
    private static Path mine;

    @BeforeAll
    static void commitTheStatements() {
        lab = Lab.fresh(Labs.EMBEDDED);
        settlement = lab.generate("stated", "--size 8M --night dirty");
        digest = lab.commit("stated", JOB).resultDigest();
        whole = lab.get("stated");
        mine = lab.file("stated-mine");
        lab.run("get stated %s --only %s", mine, BANK + "/").expect(0);
    }

    /** The parts under a folder, by their paths. */
    private static SortedMap<String, String> partsIn(Path folder) throws IOException {
        SortedMap<String, String> parts = new TreeMap<>();
        try (Stream<Path> all = Files.walk(folder)) {
            all.filter(file -> Files.isRegularFile(file)
                            && file.getFileName().toString().startsWith("part-"))
                    .forEach(file -> parts.put(folder.relativize(file).toString(), Lab.read(file)));
        }
        return parts;
    }

    private static Receipt receiptIn(Path folder) throws IOException {
        return Receipt.parseFrom(Files.readAllBytes(folder.resolve("_RECEIPT")));
    }

    private static Path copyOfMine(String name) throws IOException {
        Path copy = lab.write("stated " + name, partsIn(mine));
        Files.copy(mine.resolve("_RECEIPT"), copy.resolve("_RECEIPT"));
        return copy;
    }

    @Test
    void theStatementsAgreeWithTheSettlement() throws IOException {
        Map<String, BigInteger> expected = new TreeMap<>();
        settlement.lines().map(line -> line.split(",", -1)).forEach(field -> {
            if (field[0].equals("REJECTED")) {
                expected.put("rejected", new BigInteger(field[1]));
                return;
            }
            for (int side : List.of(2, 3)) {
                BigInteger net = new BigInteger(field[7]);
                expected.merge(
                        "bank=" + field[side] + field[0] + field[1], side == 2 ? net.negate() : net, BigInteger::add);
                expected.merge("bank=" + field[side], new BigInteger(field[8]), BigInteger::add);
            }
        });
        Map<String, BigInteger> found = new TreeMap<>();
        partsIn(whole)
                .forEach((path, text) -> text.lines()
                        .map(line -> line.split(",", -1))
                        .forEach(field -> {
                            String top = path.substring(0, path.indexOf('/'));
                            if (path.contains("/positions/")) {
                                assertThat(found.put(top + field[0] + field[1], new BigInteger(field[2])))
                                        .isNull();
                            } else {
                                found.merge(top, BigInteger.ONE, BigInteger::add);
                            }
                        }));
        List.of(expected, found).forEach(sums -> sums.values().removeIf(sum -> sum.signum() == 0));

        assertThat(found).isEqualTo(expected).hasSizeGreaterThan(500);
        lab.run("verify %s", whole).expect(0);
        lab.run("verify %s --only " + BANK, whole).expect(0);
    }

    @Test
    void aBankVerifiesItsFolderWithOnlyTheFederationsFile() throws IOException {
        Path home = lab.write(
                "stated-bank", Map.of("federation.toml", Lab.read(lab.home().resolve("federation.toml"))));

        assertThat(mine.toFile().list()).containsExactlyInAnyOrder(BANK, "_RECEIPT", "_SUCCESS");
        assertThat(partsIn(mine.resolve(BANK))).isNotEmpty().isEqualTo(partsIn(whole.resolve(BANK)));
        assertThat(lab.run("verify %s --home %s --only " + BANK, mine, home)
                        .expect(0)
                        .out())
                .contains("job        stated", "dataset    stated", "parameters none", "io.quorate.jobs.Statements");
        assertThat(lab.run("verify %s", mine).expect(5).err()).contains("--only " + BANK);
        lab.run("verify %s --only bank=BK01DEFF", mine).expect(5);
    }

    @Test
    void aBanksReceiptHoldsNoSaltAndNoNameOrPlainDigestOfAnotherFolderOrOfTheInput() throws IOException {
        Receipt all = receiptIn(whole);
        Specification job = Requests.submitOf(
                        Proposal.parseFrom(all.getBinding().getProposal()).getJob())
                .getSpecification();
        List<ByteString> secrets = new ArrayList<>(List.of(job.getFolderSalt(), job.getManifestDigest()));
        for (FolderProof proof : all.getProofsList()) {
            secrets.add(proof.getSeed());
            proof.getFilesList().stream()
                    .filter(file -> !file.getFolder().startsWith(BANK))
                    .forEach(file -> secrets.addAll(List.of(file.getSha256(), file.getFolderBytes())));
        }

        String receipt = Lab.read(mine.resolve("_RECEIPT"));
        assertThat(secrets).hasSizeGreaterThan(500).noneMatch(secret -> receipt.contains(secret.toString(ISO_8859_1)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"changed", "missing", "missing from the receipt too", "extra file", "extra folder"})
    void aDamagedFolderDoesNotVerify(String damage) throws IOException {
        Path copy = copyOfMine(damage);
        Receipt.Builder receipt = receiptIn(mine).toBuilder();
        Path part = copy.resolve(receipt.getProofs(0).getFiles(0).getFolder()).resolve("part-r-00000");
        switch (damage) {
            case "changed" -> Files.writeString(part, Lab.read(part).replace('1', '2'));
            case "extra file" -> Files.copy(part, part.resolveSibling("part-r-00099"));
            case "extra folder" -> Files.createDirectory(copy.resolve(BANK).resolve("more"));
            default -> Files.delete(part);
        }
        if (damage.endsWith("too")) {
            receipt.getProofsBuilder(0).removeFiles(0);
            Files.write(copy.resolve("_RECEIPT"), receipt.build().toByteArray());
        }

        lab.run("verify %s --only " + BANK, copy).expect(5);
    }

    @Test
    void aRepeatedGetMendsItsFolderAndOverwritesNoOther() throws IOException {
        Path copy = copyOfMine("mended");
        Path part = copy.resolve(partsIn(copy).firstKey());
        Files.move(part, part.resolveSibling("_temporary-a-" + part.getFileName()));
        Files.writeString(copy.resolve(partsIn(copy).lastKey()), "wrong");

        lab.run("get stated %s --only bank=BK01DEFF", copy).expect(2);
        lab.run("get stated %s --only " + BANK, copy).expect(0);
        assertThat(partsIn(copy)).isEqualTo(partsIn(mine));
    }

    @Test
    void aFolderWithoutFilesIsRefusedUnlessItsProofIsAskedFor() {
        Path none = lab.file("stated-none");
        assertThat(lab.run("get stated %s --only bank=BK07", none).expect(2).err())
                .contains("--allow-empty");
        lab.run("get stated %s --only ../bank", none).expect(2);
        assertThat(lab.run("get unstated %s --only " + BANK, none).expect(2).err())
                .contains("there is no job");
        assertThat(none).doesNotExist();

        lab.run("get stated %s --only bank=BK07 --allow-empty", none).expect(0);
        assertThat(lab.run("verify %s --only bank=BK07 --json", none)
                        .expect(0)
                        .json()
                        .get("files")
                        .getAsInt())
                .isZero();
    }

    @Test
    void theResultIsTheSameWhenASiteCorruptsItsOutput() throws IOException {
        Path again = lab.file("stated-again");
        try {
            lab.run("lab corrupt a --at output --count 2").expect(0);
            lab.run("lab corrupt a --at reduce --count 2").expect(0);
            Finished.Status status = lab.commit("stated-again", JOB);
            assertThat(status.disputes()).isPositive();
            assertThat(status.resultDigest()).isEqualTo(digest);
            lab.run("lab cut b").expect(0);
            lab.run("get stated-again %s --only " + BANK, again).expect(0);
        } finally {
            lab.run("lab heal").expect(0);
        }
        assertThat(partsIn(again)).isEqualTo(partsIn(mine));
    }

    @Test
    void aSiteThatServesWrongProofsIsPassedOver() throws IOException {
        Path again = lab.file("stated-lied");
        try {
            lab.run("lab lie a --how wrong-bytes").expect(0);
            lab.run("get stated %s --only " + BANK, again).expect(0);
        } finally {
            lab.run("lab heal").expect(0);
        }
        assertThat(partsIn(again)).isEqualTo(partsIn(mine));
    }

    /** Half of the site's parts lose their index, and the others their files' bytes. */
    @Test
    void aSitesDamagedCopiesArePassedOver() throws IOException {
        lab.commit("stated-damaged", JOB);
        File[] copies = lab.home()
                .resolve("sites/c/store/outputs/stated-damaged")
                .toFile()
                .listFiles();
        assertThat(copies).isNotEmpty();
        for (int index = 0; index < copies.length; index++) {
            byte[] bytes = Files.readAllBytes(copies[index].toPath());
            int start = index % 2 * bytes.length / 2;
            Arrays.fill(bytes, start, start + bytes.length / 2, (byte) 'x');
            Files.write(copies[index].toPath(), bytes);
        }

        assertThat(partsIn(lab.get("stated-damaged"))).isEqualTo(partsIn(whole));
    }

    @Test
    void eachOfSeveralInputsHasItsOwnRejectedLines() throws IOException {
        lab.put("stated-east", Map.of("a", "\n"));
        lab.put("stated-west", Map.of("a", " \n\n"));
        lab.commit("stated-both", "--input stated-east --input stated-west --job statements -D max.rejected=5");
        Path result = lab.get("stated-both");

        assertThat(partsIn(result))
                .isEqualTo(Map.of(
                        "rejected/stated-east/a/part-r-00000", "0,the line is blank\n",
                        "rejected/stated-west/a/part-r-00000", "0,the line is blank\n2,the line is blank\n"));
        assertThat(lab.run("verify %s", result).expect(0).out()).contains("max.rejected=5");
    }

    @Test
    void anyJobCanWriteIntoFoldersAtTheSitesAndInATrial() throws IOException {
        String job = " --partitions 1 --jar " + JobJar.PATH + " --class " + ByFirstWord.class.getName();
        Path input = lab.write("foldered", Map.of("lines", "b/c 2\na 1\n top\nb/c 1\n"));
        Map<String, String> expected =
                Map.of("part-r-00000", " top\n", "a/part-r-00000", "a 1\n", "b/c/part-r-00000", "b/c 1\nb/c 2\n");
        lab.run("dataset put foldered %s", input).expect(0);
        lab.commit("foldered", "--input foldered" + job);
        Path tried = lab.file("foldered-tried");
        lab.run("try --input %s --output %s" + job, input, tried).expect(0);

        assertThat(partsIn(lab.get("foldered"))).isEqualTo(expected);
        assertThat(partsIn(tried)).isEqualTo(expected);
        assertThat(lab.run("get foldered %s --only a", lab.file("foldered-a"))
                        .expect(0)
                        .err())
                .doesNotContain("superseded");
        lab.commit("foldered-2", "--supersedes foldered --input foldered" + job);
        assertThat(lab.run("get foldered %s --only a", lab.file("foldered-a"))
                        .expect(0)
                        .err())
                .contains("superseded by foldered-2");
        lab.commit("foldered-3", "--supersedes foldered --input foldered" + job);
        assertThat(lab.run("get foldered-2 %s --only a", lab.file("foldered-rival"))
                        .expect(0)
                        .err())
                .contains("foldered-2, foldered-3 are rivals");
        assertThat(lab.run("dataset from-job foldered-again foldered").expect(2).err())
                .contains("dataset put");
        lab.run("output rm foldered").expect(0);
        assertThat(lab.run("get foldered %s --only a", lab.file("foldered-removed"))
                        .expect(2)
                        .err())
                .contains("removed");
    }

    @Test
    void aFailureIsNotQuotedToABank() {
        lab.put("stated-bad", Map.of("theirs.csv", "a secret\n"));
        assertThat(lab.run("submit stated-bad --input stated-bad --job statements")
                        .expect(1)
                        .toString())
                .contains("a secret");

        assertThat(lab.run("get stated-bad %s --only " + BANK, lab.file("stated-bad-mine"))
                        .expect(1)
                        .err())
                .contains("has no result")
                .doesNotContain("secret", "theirs");
    }
}
