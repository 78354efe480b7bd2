package io.quorate.acceptance;

import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.quorate.acceptance.harness.Lab;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.Receipt;
import io.quorate.protocol.wire.Signed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case is a real result with one thing broken. */
@Order(12)
class VerifyIT {
    private static Lab lab;
    private static Path result;
    private static Receipt receipt;
    private static Receipt otherJobs;

    @BeforeAll
    static void commitTwoJobs() throws IOException {
        lab = Lab.shared(Labs.EMBEDDED);
        lab.put("letters", Map.of("lines", "a\nb\nc\nd\n"));
        lab.commit("verified", "--input letters --job wordcount --partitions 1");
        lab.commit("twin", "--input letters --job wordcount --partitions 1");
        result = lab.get("verified");
        receipt = Receipt.parseFrom(Files.readAllBytes(result.resolve("_RECEIPT")));
        otherJobs = Receipt.parseFrom(Files.readAllBytes(lab.get("twin").resolve("_RECEIPT")));
    }

    @ParameterizedTest
    @Execution(CONCURRENT)
    @ValueSource(
            strings = {
                "changed byte",
                "missing part",
                "extra part",
                "f signatures",
                "a signature twice",
                "no decision",
                "another job's signatures"
            })
    void rejects(String damage) throws IOException {
        Path copy = Files.createDirectory(lab.file(damage));
        Path part = Files.copy(result.resolve("part-r-00000"), copy.resolve("part-r-00000"));
        Receipt.Builder broken = receipt.toBuilder();
        List<Signed> precommits = receipt.getOutcome().getPrecommitsList();
        Decision.Builder unsigned = receipt.getOutcome().toBuilder().clearPrecommits();
        switch (damage) {
            case "changed byte" -> Files.writeString(part, Lab.read(part).replaceFirst("1", "3"));
            case "missing part" -> Files.delete(part);
            case "extra part" -> Files.createFile(copy.resolve("part-r-00001"));
            case "f signatures" -> broken.setOutcome(unsigned.addPrecommits(precommits.get(0)));
            case "a signature twice" ->
                broken.setOutcome(
                        unsigned.addAllPrecommits(precommits.subList(0, 2)).addPrecommits(precommits.get(0)));
            case "no decision" -> broken.setOutcome(unsigned);
            default ->
                broken.setOutcome(
                        unsigned.addAllPrecommits(otherJobs.getOutcome().getPrecommitsList()));
        }
        Files.write(copy.resolve("_RECEIPT"), broken.build().toByteArray());
        lab.run("verify %s", copy).expect(5);
    }

    @Test
    @Execution(CONCURRENT)
    void needsOnlyTheFederationsFileAndRejectsAnotherFederation() {
        String ours = Lab.read(lab.home().resolve("federation.toml"));
        lab.run("verify %s --home %s", result, lab.write("auditor", Map.of("federation.toml", ours)))
                .expect(0);
        String theirs = ours.replaceFirst("(?m)^id = .*", "id = \"" + "A".repeat(43) + "=\"");
        lab.run("--home %s verify %s", lab.write("stranger", Map.of("federation.toml", theirs)), result)
                .expect(5);
    }
}
