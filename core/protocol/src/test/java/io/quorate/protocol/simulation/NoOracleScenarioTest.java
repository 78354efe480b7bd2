package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.wire.*;
import java.util.*;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two runs differ only in whether the liar's late votes and reveals hit the victim's errors. All that it says must be alike. */
class NoOracleScenarioTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "stall",
                "stall-restart",
                "stall-standby",
                "one-bad",
                "one-lasting",
                "one-bad-alone",
                "one-lasting-alone",
                "one-bad-alone-restart",
                "one-bad-standby",
                "f2-stall",
                "f2-one-bad"
            })
    void hitsAndMissesLookAlike(String kind) {
        List<String> hit = run(kind, true);
        List<String> miss = run(kind, false);
        for (int i = 0; i < Math.min(hit.size(), miss.size()); i++) {
            assertThat(hit.get(i)).isEqualTo(miss.get(i));
        }
        assertThat(hit.size()).isEqualTo(miss.size());
    }

    private List<String> run(String kind, boolean hits) {
        Scenario s = new Scenario(World.Shape.of(kind.contains("f2") ? 2 : 1, 2), 4);
        String victim = kind.contains("standby") ? "c" : "a";
        List<String> liars = kind.contains("f2") ? List.of("b", "c") : List.of("b");
        List<String> seen = new ArrayList<>();
        liars.forEach(liar -> s.site(liar).turnByzantine());
        liars.forEach(liar -> s.afflictAll(liar, Defect.FLIPS_BITS));
        if (kind.contains("stall") || kind.contains("alone")) {
            s.world.federation().sites().stream()
                    .filter(x -> !x.equals(victim))
                    .forEach(x -> s.afflictAll(x, Defect.FLIPS_BITS));
        }
        if (kind.contains("stall")) {
            s.afflictAll(victim, Defect.FLIPS_BITS);
        } else {
            s.engine(victim)
                    .machines()
                    .get(0)
                    .afflict(kind.contains("lasting") ? Defect.REPEATS_ERROR : Defect.FLIPS_BITS);
        }
        s.world.network().drops = (from, message) -> {
            if (!liars.contains(from.site())) {
                seen.add(s.nowMillis() + " " + from + " " + HexFormat.of().formatHex(message.toByteArray()));
            }
            return false;
        };
        FakeJob job = s.submit(s.job("night").taking(3_000));
        ByteString key = Digests.jobKey(job.id(), job.specificationDigest());
        s.pass(1_500);
        for (int task = 0; task < 10; task++) {
            for (int guess = 1; guess <= 5; guess++) {
                for (String liar : liars) {
                    guess(
                            s,
                            liar,
                            victim,
                            job,
                            key,
                            task,
                            TaskResult.newBuilder().setOutputBytes(guess).build());
                }
            }
        }
        List<Attempt> errors = s.engine(victim).reportedErrors();
        int done = 0;
        for (int step = 0; step < 25 * 60 * 20 && !s.hasEnded(job); step++) {
            s.pass(50);
            if (kind.contains("restart") && step % 3_000 == 500) {
                s.site(victim).crash();
                s.site(victim).start();
            }
            for (; done < errors.size(); done++) {
                TaskResult error = errors.get(done).getResult();
                TaskResult guess = hits
                        ? error
                        : error.toBuilder()
                                .setDigest(Digests.sha256(error.getDigest()))
                                .build();
                for (String liar : liars) {
                    guess(s, liar, victim, job, key, errors.get(done).getTask(), guess);
                }
            }
        }
        seen.add(s.explanation(victim, job));
        assertThat(done).isPositive();
        return seen;
    }

    private void guess(
            Scenario s, String liar, String victim, FakeJob job, ByteString key, int task, TaskResult result) {
        VoteBatch batch = VoteBatch.newBuilder()
                .setJobKey(key)
                .addTasks(task)
                .setSeals(Digests.seal(liar, key, task, result))
                .build();
        s.world
                .network()
                .send(
                        s.site(liar),
                        victim,
                        PeerMessage.newBuilder()
                                .setVoting(VotingMessage.newBuilder()
                                        .setJobId(job.id())
                                        .addBatches(s.world.keys().sign(liar, batch))
                                        .addReveals(Reveal.newBuilder()
                                                .setTask(task)
                                                .setResult(result)))
                                .build());
    }
}
