package io.quorate.bench.scenario;

import io.quorate.bench.data.Workload;
import io.quorate.bench.report.Results;
import io.quorate.bench.rig.Cost;
import io.quorate.bench.rig.Sample;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Version;
import io.quorate.bench.rig.Workbench;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Contenders take turns on the same input, without faults. */
final class Contests {
    /** It runs only the settlement job. */
    private static final String PACKED = "packed";

    private static final List<String> PEERS = List.of("hadoop", "rdd", "sql", PACKED);
    /** Word count and sort cost several times as much for each byte as the settlement job. */
    static final int OTHER_JOBS_SHARE = 8;

    private static final int WARM_UPS = 2;

    private interface Contender {
        void run(String series) throws Exception;
    }

    private Contests() {}

    /** The kinds take turns with one night on disk at a time, so every run has new data. The first has a warm-up. */
    static void nights(Workbench bench) throws Exception {
        int warmUps = WARM_UPS;
        for (int run = 0; run < bench.setting().runs(); run++) {
            for (String night : bench.setting().nights()) {
                Workload workload = bench.workload(night, bench.setting().sizeBytes());
                Map<String, Contender> labs = contendingLabs(bench, workload);
                for (; warmUps > 0; warmUps--) {
                    runEach(labs, "nights/warm-up/");
                }
                runEach(labs, "nights/" + night + "/");
            }
        }
    }

    private static void runEach(Map<String, Contender> contenders, String prefix) throws Exception {
        for (Map.Entry<String, Contender> each : contenders.entrySet()) {
            each.getValue().run(prefix + each.getKey());
        }
    }

    static void cold(Workbench bench) throws Exception {
        Workload night = bench.ordinaryNight();
        for (int run = 0; run < bench.setting().runs(); run++) {
            for (Map.Entry<String, Sites> lab : labs(bench).entrySet()) {
                lab.getValue().makeCold();
                bench.note("cold/" + lab.getKey(), lab.getValue().run(night));
            }
            for (String peer : PEERS) {
                if (bench.setting().wants(peer + "-by-set")) {
                    bench.stopPeers();
                    peer(bench, night, peer, "set").run("cold/" + peer + "-by-set");
                }
            }
            bench.stopPeers();
        }
    }

    static void versions(Workbench bench) throws Exception {
        bench.ordinaryNight();
        Map<String, Version> versions = new LinkedHashMap<>();
        for (Path checkout : bench.setting().against()) {
            versions.put(checkout.getFileName().toString(), bench.version(checkout.toAbsolutePath()));
        }
        versions.put("this", bench.version(bench.setting().checkout()));
        for (int run = 0; run <= bench.setting().runs(); run++) {
            for (Map.Entry<String, Version> each : versions.entrySet()) {
                bench.note(
                        "command-line/" + each.getKey() + (run == 0 ? "/first" : ""),
                        each.getValue().run());
            }
        }
        for (Version version : versions.values()) {
            version.discard();
        }
    }

    static void peers(Workbench bench) throws Exception {
        for (String night : bench.setting().nights()) {
            if (!night.equals("storm")) {
                againstPeers(bench, bench.workload(night, bench.setting().sizeBytes()), List.of("set", "payment"));
            }
        }
        bench.stopPeers();
    }

    static void jobs(Workbench bench) throws Exception {
        for (String job : List.of(Workload.WORD_COUNT, Workload.SORT)) {
            againstPeers(bench, bench.workload(job, bench.setting().sizeBytes() / OTHER_JOBS_SHARE), List.of(""));
        }
        bench.stopPeers();
        // The sites keep every sort's output, which is as large as its input.
        for (Sites sites : labs(bench).values()) {
            bench.discard(sites);
        }
    }

    private static void againstPeers(Workbench bench, Workload workload, List<String> keyings) throws Exception {
        Map<String, Contender> contenders = new LinkedHashMap<>();
        labs(bench)
                .forEach((name, sites) -> contenders.put(name, series -> runFromFiles(bench, workload, sites, series)));
        for (String peer : PEERS) {
            for (String keying : keyings) {
                String name = keying.isEmpty() ? peer : peer + "-by-" + keying;
                if (bench.setting().wants(name) && !name.equals(PACKED)) {
                    contenders.put(name, peer(bench, workload, peer, keying));
                }
            }
        }
        if (bench.setting().wants("floor")) {
            contenders.put("floor", peer(bench, workload, "floor", ""));
        }
        hold(bench, workload, contenders);
    }

    /** A peer starts from files on disk. So besides the time from submit, this notes the sum with hashing them. */
    private static void runFromFiles(Workbench bench, Workload workload, Sites sites, String series) throws Exception {
        Cost hashing = sites.adoptAfresh(workload);
        Sample job = sites.run(workload, bench.setting()::shape, Sites.Mishap.NONE);
        bench.noteInFull(series, job);
        bench.note(series + "-from-files", hashing.plus(job));
    }

    /**
     * A runtime's first run on an input is noted apart: on the first input, it is a cold one. Both of a peer's
     * keyings get a run to warm up and a timed one, and only the faster goes on.
     */
    private static void hold(Workbench bench, Workload workload, Map<String, Contender> contenders) throws Exception {
        for (int run = 0; run <= bench.setting().runs(); run++) {
            Set<String> warmed = new HashSet<>();
            for (Map.Entry<String, Contender> each : contenders.entrySet()) {
                String series = workload.name() + "/" + each.getKey();
                if (run > 0) {
                    each.getValue().run(series);
                } else if (warmed.add(each.getKey().replaceFirst("-by-.*", ""))) {
                    each.getValue().run(series + "/first");
                } else {
                    each.getValue().run(series + "/warm-up");
                }
            }
            if (run == 1) {
                PEERS.forEach(peer -> dropSlowerKeying(bench.results(), workload, peer, contenders));
            }
        }
    }

    private static void dropSlowerKeying(
            Results results, Workload workload, String peer, Map<String, Contender> contenders) {
        double bySet = results.median(workload.name() + "/" + peer + "-by-set", Results.SECONDS);
        double byPayment = results.median(workload.name() + "/" + peer + "-by-payment", Results.SECONDS);
        if (!Double.isNaN(bySet + byPayment)) {
            contenders.remove(peer + (bySet > byPayment ? "-by-set" : "-by-payment"));
        }
    }

    private static Contender peer(Workbench bench, Workload workload, String name, String keying) {
        return series -> bench.note(series, bench.peer(name).run(workload, keying));
    }

    private static Map<String, Contender> contendingLabs(Workbench bench, Workload workload) throws Exception {
        Map<String, Contender> contenders = new LinkedHashMap<>();
        labs(bench)
                .forEach((name, sites) -> contenders.put(
                        name,
                        series -> bench.noteInFull(
                                series, sites.run(workload, bench.setting()::shape, Sites.Mishap.NONE))));
        return contenders;
    }

    private static Map<String, Sites> labs(Workbench bench) throws Exception {
        Map<String, Sites> labs = new LinkedHashMap<>();
        for (Map.Entry<String, String> variant : bench.setting().versus().entrySet()) {
            labs.put(variant.getKey(), bench.sites(variant.getValue()));
        }
        labs.put("quorate", bench.sites());
        return labs;
    }
}
