package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.JobJar;
import io.quorate.acceptance.harness.Lab;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One job in a test of faults: sites a and b are active, and its result is always compared with the right one. */
final class Drill {
    /** Where {@link #startAndHold} stops the job, at every site that gets there. */
    enum Moment {
        MID_MAP(0, "m6x6"),
        MID_SHUFFLE(1, "m6x6"),
        BETWEEN_ROUNDS(2, "a"),
        BEFORE_LAST_VOTE(2, "z");

        private final int round;
        private final String key;

        Moment(int round, String key) {
            this.round = round;
            this.key = key;
        }
    }

    private static final int FILES = 12;
    private static final int LINES_PER_LETTER = 40;
    private static final Map<Lab, String> SETTLEMENTS = new WeakHashMap<>();

    private final Lab lab;
    private final String id = "drill-" + UUID.randomUUID().toString().substring(0, 8);
    private String expected;

    Drill(Lab lab) {
        this.lab = lab;
        expected = SETTLEMENTS.computeIfAbsent(lab, Drill::prepare);
    }

    private static String prepare(Lab lab) {
        Map<String, String> files = new TreeMap<>();
        for (int file = 0; file < FILES; file++) {
            int number = file;
            files.put(
                    "file-" + file,
                    letters()
                            .flatMap(letter -> IntStream.range(0, LINES_PER_LETTER)
                                    .mapToObj(line -> letter + number + "x" + line + "\n"))
                            .collect(Collectors.joining()));
        }
        lab.put("letters", files);
        return lab.generate("drill", "--size 24M --seed 7");
    }

    private static Stream<String> letters() {
        return IntStream.rangeClosed('a', 'z').mapToObj(Character::toString);
    }

    String id() {
        return id;
    }

    /** Submits the settlement job, and does not wait for it. */
    Drill start(String options) {
        lab.run("submit %s --input drill --job settlement --partitions 8 --detach --prefer a,b,c,d " + options, id)
                .expect(0);
        return this;
    }

    Drill start() {
        return start("");
    }

    /** Submits a job of two rounds, and returns when a site has reached the moment. */
    Drill startAndHold(Moment moment) {
        return startAndHold(moment, "");
    }

    Drill startAndHold(Moment moment, String options) {
        expected = letters()
                .map(letter -> letter + "\t" + FILES * LINES_PER_LETTER + "\n")
                .collect(Collectors.joining());
        lab.run(
                        "submit %s --input letters --jar %s --class io.quorate.acceptance.jobs.Staged --partitions 8 --detach --prefer a,b,c,d -D %s -D %s -D %s "
                                + options,
                        id,
                        JobJar.PATH,
                        "gate=" + gate(),
                        "round=" + moment.round,
                        "key=" + moment.key)
                .expect(0);
        Lab.awaitUntil("the job is " + moment, () -> Files.exists(Path.of(gate() + ".reached")));
        return this;
    }

    Drill release() {
        try {
            Files.createFile(gate());
            return this;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path gate() {
        return lab.file(id + ".gate");
    }

    /** Fails unless the job commits the fault-free bytes. */
    Finished.Status expectRightResult() {
        Finished.Status status =
                lab.run("wait %s --json --timeout 4m", id).expect(0).status();
        assertThat(lab.result(id)).isEqualTo(expected);
        return status;
    }

    /** Returns the reason. */
    String awaitStall() {
        return awaitStall(lab, id);
    }

    static String awaitStall(Lab lab, String id) {
        Finished.Status[] status = new Finished.Status[1];
        Lab.awaitUntil("the job stalls", () -> {
            status[0] = lab.status(id);
            assertThat(status[0].state()).isIn("running", "stalled");
            return status[0].state().equals("stalled");
        });
        return status[0].reason();
    }

    /** The machines on which a fault really struck this job, once for each time. */
    List<String> struckMachines() {
        return objects(lab.describe(), "sites")
                .flatMap(site -> objects(site, "injections"))
                .filter(injection -> injection.get("detail").getAsString().contains(id))
                .map(injection -> injection.get("by").getAsString())
                .toList();
    }

    static List<String> quarantined(Lab lab) {
        return objects(lab.run("sites --json").expect(0).json(), "sites")
                .flatMap(site -> objects(site, "machines"))
                .filter(machine -> machine.get("quarantined").getAsBoolean())
                .map(machine -> machine.get("name").getAsString())
                .toList();
    }

    /** Leaves the lab as the next test expects it: no fault, no quarantine, and every site heard by every other. */
    static void restore(Lab lab) {
        lab.run("lab heal").expect(0);
        objects(lab.describe(), "sites")
                .map(site -> lab.start("lab restart %s --wait", site.get("name").getAsString()))
                .toList()
                .forEach(restart -> restart.await().expect(0));
        Lab.awaitUntil(
                "all sites hear each other",
                () -> objects(lab.run("sites --json").json(), "sites")
                        .allMatch(site -> site.get("state").getAsString().equals("ready")
                                && objects(site, "peers")
                                        .noneMatch(peer -> peer.get("silent").getAsBoolean())));
        quarantined(lab).forEach(machine -> lab.run("sites release %s", machine).expect(0));
    }

    private static Stream<JsonObject> objects(JsonObject parent, String name) {
        return parent.has(name)
                ? parent.getAsJsonArray(name).asList().stream().map(JsonElement::getAsJsonObject)
                : Stream.empty();
    }
}
