package io.quorate.bench.rig;

import io.quorate.bench.data.Workload;
import java.io.IOException;

/** For a lab that has more machines than the host has cores. */
public final class UnpinnedLab {
    private UnpinnedLab() {}

    /** It lies beside the input, and holds it. The caller closes it. */
    public static Sites holding(Workload input, Setting setting, String options)
            throws IOException, InterruptedException {
        Sites sites = new Sites(setting, input.folder().resolveSibling("lab-unpinned"), options + NewerApi.LAB_OPTIONS);
        sites.deliver(input);
        return sites;
    }
}
