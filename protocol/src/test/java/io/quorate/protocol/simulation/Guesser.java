package io.quorate.protocol.simulation;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Reveal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.VoteBatch;
import io.quorate.protocol.wire.VotingMessage;

/** A liar whose guesses include every error that a correct site makes. It seconds each one that it can check. */
final class Guesser {
    private final World world;
    private final Node node;

    Guesser(World world, Node node) {
        this.world = world;
        this.node = node;
    }

    void received(Node from, VotingMessage message) {
        FakeJob job = world.oracle().boundJob(message.getJobId());
        for (Signed signed : message.getBatchesList()) {
            VoteBatch batch = world.keys().contentOf(signed, VoteBatch.class).orElseThrow();
            for (Attempt attempt : from.engine().computed()) {
                int task = attempt.getTask();
                int index = batch.getTasksList().indexOf(task);
                TaskResult guess = attempt.getResult();
                if (index >= 0
                        && !guess.equals(job.truth(task))
                        && Digests.seal(from.site(), batch.getJobKey(), task, guess)
                                .equals(batch.getSeals()
                                        .substring(index * Digests.BYTES, (index + 1) * Digests.BYTES))) {
                    second(job, batch.getJobKey(), task, guess);
                }
            }
        }
    }

    private void second(FakeJob job, ByteString key, int task, TaskResult error) {
        VoteBatch vote = VoteBatch.newBuilder()
                .setJobKey(key)
                .addTasks(task)
                .setSeals(Digests.seal(node.site(), key, task, error))
                .build();
        PeerMessage message = PeerMessage.newBuilder()
                .setVoting(VotingMessage.newBuilder()
                        .setJobId(job.id())
                        .addBatches(world.keys().sign(node.site(), vote))
                        .addReveals(Reveal.newBuilder().setTask(task).setResult(error)))
                .build();
        world.correctNodes().forEach(peer -> world.network().send(node, peer.site(), message));
    }
}
