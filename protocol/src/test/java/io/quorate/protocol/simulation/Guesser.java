package io.quorate.protocol.simulation;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Pledge;
import io.quorate.protocol.wire.Reveal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.VoteBatch;
import io.quorate.protocol.wire.VotingMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * A liar whose guesses include every error that a correct site makes. It learns an error only from a seal or an opened
 * pledge that confirms the guess. From then on it seconds the error, to every site, whenever that site speaks of the task.
 */
final class Guesser {
    private static final ByteString NONCE = ByteString.copyFrom(new byte[Digests.PLEDGE_BYTES]);

    private final World world;
    private final Node node;
    private Set<TaskResult> learned = new HashSet<>();

    /** A site that repeats its error on every machine is a second faulty site, so the seeds' liars leave those errors alone. */
    boolean sparesRepeatedErrors;

    /** While false, it learns errors and keeps them to itself. */
    boolean seconds = true;

    Guesser(World world, Node node) {
        this.world = world;
        this.node = node;
    }

    void shareWith(Guesser accomplice) {
        accomplice.learned = learned;
    }

    boolean hasLearnedAnError() {
        return !learned.isEmpty();
    }

    void received(Node from, VotingMessage message) {
        FakeJob job = world.oracle().boundJob(message.getJobId());
        if (job == null || job.isNondeterministic()) {
            return;
        }
        ByteString key = Digests.jobKey(job.id(), job.specificationDigest());
        for (Pledge pledge : message.getPledgesList()) {
            for (TaskResult guess : guesses(from, job, pledge.getTask())) {
                ByteString seal = Digests.seal(from.site(), key, pledge.getTask(), guess);
                act(
                        from,
                        job,
                        key,
                        pledge.getTask(),
                        guess,
                        Digests.pledge(pledge.getNonce(), seal).equals(pledge.getDigest()));
            }
        }
        for (Signed signed : message.getBatchesList()) {
            VoteBatch batch = world.keys().contentOf(signed, VoteBatch.class).orElse(VoteBatch.getDefaultInstance());
            for (int index = 0;
                    index < batch.getTasksCount() && signed.getSigner().equals(from.site());
                    index++) {
                int task = batch.getTasks(index);
                ByteString seal = batch.getSeals().substring(index * Digests.BYTES, (index + 1) * Digests.BYTES);
                for (TaskResult guess : guesses(from, job, task)) {
                    act(
                            from,
                            job,
                            key,
                            task,
                            guess,
                            Digests.seal(from.site(), key, task, guess).equals(seal));
                }
            }
        }
    }

    private List<TaskResult> guesses(Node site, FakeJob job, int task) {
        return site.engine().reportedErrors().stream()
                .filter(attempt -> attempt.getTask() == task)
                .filter(attempt -> !sparesRepeatedErrors || !FakeEngine.isRepeatable(job, attempt))
                .map(Attempt::getResult)
                .distinct()
                .toList();
    }

    private void act(Node site, FakeJob job, ByteString key, int task, TaskResult guess, boolean isConfirmed) {
        if (isConfirmed) {
            learned.add(guess);
            foresee(job, key, task, site);
        }
        if (seconds && learned.contains(guess)) {
            second(job, key, task, guess);
        }
    }

    /** The errors that the site has made in the same map of other stripes may have the same cause. */
    private void foresee(FakeJob job, ByteString key, int task, Node site) {
        for (int stripe = 0; stripe < job.stripes().count() && job.roundOf(task) == 0; stripe++) {
            int sibling = job.stripes().jobTask(stripe, job.indexOf(task));
            for (TaskResult error : sibling == task ? List.<TaskResult>of() : guesses(site, job, sibling)) {
                if (wasMadeIn(job, site, error) && learned.add(error) && seconds) {
                    second(job, key, sibling, error);
                }
            }
        }
    }

    private static boolean wasMadeIn(FakeJob job, Node site, TaskResult error) {
        return site.engine().reportedErrors().stream()
                .anyMatch(attempt -> attempt.getJobId().equals(job.id())
                        && attempt.getResult().equals(error));
    }

    private void second(FakeJob job, ByteString key, int task, TaskResult error) {
        ByteString seal = Digests.seal(node.site(), key, task, error);
        VoteBatch vote = VoteBatch.newBuilder()
                .setJobKey(key)
                .addTasks(task)
                .setSeals(seal)
                .build();
        PeerMessage message = PeerMessage.newBuilder()
                .setVoting(VotingMessage.newBuilder()
                        .setJobId(job.id())
                        .addPledges(Pledge.newBuilder()
                                .setTask(task)
                                .setDigest(Digests.pledge(NONCE, seal))
                                .setNonce(NONCE))
                        .addBatches(world.keys().sign(node.site(), vote))
                        .addReveals(Reveal.newBuilder().setTask(task).setResult(error)))
                .build();
        world.correctNodes().forEach(peer -> world.network().send(node, peer.site(), message));
    }
}
