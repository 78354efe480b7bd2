package io.quorate.bench.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.simd.LoopChoice;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;

/** Runs a job for each line {@code job, keying, input, output} of its standard input, or tidies for an empty one. */
public final class PeerMain {
    private PeerMain() {}

    public static void main(String[] arguments) {
        PrintStream replies = System.out;
        System.setOut(System.err);
        try {
            LoopChoice.choose();
            serve(open(arguments[0], Path.of(arguments[1])), replies);
            System.exit(0);
        } catch (Exception | Error e) {
            // The runtimes' own threads would keep the process alive.
            e.printStackTrace(System.err);
            System.exit(1);
        }
    }

    private static void serve(Peer peer, PrintStream replies) throws Exception {
        BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        replies.println("ready");
        for (String order = orders.readLine(); order != null; order = orders.readLine()) {
            if (order.isEmpty()) {
                peer.tidy();
            } else {
                String[] words = order.split("\t", -1);
                Path input = Path.of(words[2]);
                peer.run(PeerJob.of(words[0], words[1].equals("set"), input), input, Path.of(words[3]));
            }
            replies.println("done");
        }
    }

    private static Peer open(String name, Path scratch) {
        return switch (name) {
            case "hadoop" -> new HadoopPeer(scratch);
            case "rdd" -> new RddPeer(scratch);
            case "packed" -> new PackedPeer(scratch);
            case "sql" -> new SqlPeer(scratch);
            case "floor" -> new Floor();
            default -> throw new IllegalArgumentException("there is no peer called " + name);
        };
    }
}
