package io.quorate.bench.scenario;

import io.quorate.bench.data.Workload;
import io.quorate.bench.report.Results;
import io.quorate.bench.rig.PeerProcess;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Workbench;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Contenders take turns on the same input, without faults. */
final class Contests {
    private static final List<String> PEERS = List.of("hadoop", "rdd", "sql");
    /** Word count and sort cost several times as much for each byte as the settlement job. */
    private static final int OTHER_JOBS_SHARE = 8;

    private interface Contender {
        void run(String series) throws Exception;
    }

    private Contests() {}

    static void nights(Workbench bench) throws Exception {
        for (String night : List.of("storm", "quarter-end", "ordinary")) {
            Workload workload = bench.workload(night, bench.setting().sizeBytes());
            hold(bench, workload, versions(bench, workload));
        }
        for (int run = 0; run < bench.setting().runs(); run++) {
            for (Map.Entry<String, Sites> version : labs(bench).entrySet()) {
                version.getValue().restart();
                bench.note("cold/" + version.getKey(), version.getValue().run(bench.ordinaryNight()));
            }
        }
    }

    static void peers(Workbench bench) throws Exception {
        for (String night : List.of("ordinary", "quarter-end")) {
            againstPeers(bench, bench.workload(night, bench.setting().sizeBytes()), List.of("set", "payment"));
        }
        bench.stopPeers();
    }

    static void jobs(Workbench bench) throws Exception {
        for (String job : List.of(Workload.WORD_COUNT, Workload.SORT)) {
            againstPeers(bench, bench.workload(job, bench.setting().sizeBytes() / OTHER_JOBS_SHARE), List.of(""));
        }
        bench.stopPeers();
    }

    private static void againstPeers(Workbench bench, Workload workload, List<String> keyings) throws Exception {
        Map<String, Contender> contenders = versions(bench, workload);
        for (String peer : PEERS) {
            for (String keying : keyings) {
                String name = keying.isEmpty() ? peer : peer + "-by-" + keying;
                if (bench.setting().wants(name)) {
                    contenders.put(name, peer(bench, workload, peer, keying));
                }
            }
        }
        if (bench.setting().wants("floor")) {
            contenders.put("floor", peer(bench, workload, "floor", ""));
        }
        hold(bench, workload, contenders);
    }

    /** Each contender's first run on an input is noted apart: on the first input, it is a cold one. */
    private static void hold(Workbench bench, Workload workload, Map<String, Contender> contenders) throws Exception {
        for (int run = 0; run <= bench.setting().runs(); run++) {
            for (Map.Entry<String, Contender> each : contenders.entrySet()) {
                each.getValue().run(workload.name() + "/" + each.getKey() + (run == 0 ? "/first" : ""));
            }
        }
    }

    private static Contender peer(Workbench bench, Workload workload, String name, String keying) {
        return series -> {
            PeerProcess.Cost cost = bench.peer(name).run(workload, keying);
            bench.note(series, Results.SECONDS, cost.seconds());
            bench.note(series, Results.CPU, cost.coreSecondsPerGigabyte());
        };
    }

    private static Map<String, Contender> versions(Workbench bench, Workload workload) throws Exception {
        Map<String, Contender> contenders = new LinkedHashMap<>();
        labs(bench).forEach((name, sites) ->
                contenders.put(name, series -> bench.noteInFull(series, sites.run(workload))));
        return contenders;
    }

    private static Map<String, Sites> labs(Workbench bench) throws Exception {
        Map<String, Sites> labs = new LinkedHashMap<>();
        for (Path checkout : bench.setting().against()) {
            labs.put(checkout.getFileName().toString(), bench.sites(checkout.toAbsolutePath(), ""));
        }
        labs.put("quorate", bench.sites());
        return labs;
    }
}
