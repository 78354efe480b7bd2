package io.quorate.client;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.quorate.api.Plan;
import io.quorate.api.RejectLimit;
import io.quorate.api.Round;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Layouts;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Repeats;
import io.quorate.protocol.model.SmallFiles;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Specification;
import io.quorate.transport.wire.BlobDigests;
import io.quorate.transport.wire.UploadPiece;
import java.math.RoundingMode;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What a request computes, apart from its input: the code with its files, and the layouts that its options allow. */
final class JobProgram {
    /** A reduce that is so many times its usual size costs more than kept maps save. */
    private static final int MOST_GROWTH = 16;

    /** By the digests of the jar and the files, the class and the parameters. Planning may take a JVM of its own. */
    private static final Cache<Specification, Plan> RECENT_PLANS =
            CacheBuilder.newBuilder().maximumSize(16).build();

    private final JobRequest request;
    private final Federation federation;
    private final Optional<Deadline> deadline;
    private final Map<ByteString, Path> blobs = new LinkedHashMap<>();
    private final Supplier<Plan> plan;
    private Specification code;
    private BooleanSupplier sitesTakeSeeds = () -> true;

    JobProgram(JobRequest request, Federation federation) {
        this(request, federation, Optional.empty());
    }

    /** @param deadline ends the hashing of the jar and the files */
    JobProgram(JobRequest request, Federation federation, Optional<Deadline> deadline) {
        this.deadline = deadline;
        this.request = request;
        this.federation = federation;
        code = describeCode().build();
        plan = Suppliers.memoize(this::makePlan);
    }

    private Plan makePlan() {
        Plan made = RECENT_PLANS.getIfPresent(code);
        if (made == null) {
            made = request.code.plan(request.boundParameters(), request.files, request.isJarTrusted);
            RECENT_PLANS.put(code, made);
        }
        return made;
    }

    private Specification.Builder describeCode() {
        Specification.Builder specification = Specification.newBuilder()
                .setCodeDigest(addBlob(request.code.jar()))
                .setClassName(request.code.className());
        request.boundParameters()
                .forEach((name, value) ->
                        specification.addParametersBuilder().setName(name).setValue(value));
        request.files.forEach(
                (name, file) -> specification.addFilesBuilder().setName(name).setDigest(addBlob(file)));
        return specification;
    }

    private ByteString addBlob(Path file) {
        ByteString digest =
                Optional.ofNullable(request.hashed.get(file)).orElseGet(() -> HashedFile.read(file, deadline)).sha256;
        blobs.put(digest, file);
        return digest;
    }

    /** Loads the jar, and refuses options that do not suit the job. */
    void check() {
        if (request.parameters.containsKey(Layouts.SEED)) {
            throw QuorateException.refused("the parameter " + Layouts.SEED + " is Quorate's own; leave it out");
        }
        int stripes = request.stripes.orElse(1);
        if (plan.get().stripeKey().isEmpty() && stripes > 1) {
            throw QuorateException.refused(
                    request.code.className() + " declares no stripe key, so it has one stripe: see Plan.stripedBy");
        }
        if (stripes > 1 && !mayHaveStripes()) {
            throw QuorateException.refused(request.code.className()
                    + " has several rounds, whose result stripes could change, so it has one stripe:"
                    + " leave out --stripes, or see Plan.regroupable");
        }
        if (!allowsStripes(stripes)) {
            throw QuorateException.refused(
                    "the number of stripes must divide the number of partitions, since each partition of this job is a part");
        }
    }

    private boolean mayHaveStripes() {
        return plan.get().mayHaveStripes();
    }

    /** Whoever names the number of parts gets exactly so many. */
    private boolean allowsStripes(int count) {
        Round last = Iterables.getLast(plan.get().rounds());
        return request.partitions.isEmpty()
                || last.fixedPartitions().isPresent()
                || last.fanIn() > 0
                || request.partitions.getAsInt() % count == 0;
    }

    /** The layout for so much input, with one split for each map. */
    Specification layoutFor(long totalBytes) {
        return layoutFor(
                totalBytes,
                mayHaveStripes()
                        ? request.stripes.orElseGet(() -> Defaults.stripes(totalBytes, federation, this::allowsStripes))
                        : 1);
    }

    Specification layoutFor(long totalBytes, int stripes) {
        return code.toBuilder()
                .setSplitBytes(request.splitBytes.orElse(
                        Math.max(request.leastDefaultSplitBytes, Defaults.splitBytes(totalBytes))))
                .setStripes(stripes == 1 ? 0 : stripes)
                .addAllPartitions(partitions(totalBytes, stripes))
                .build();
    }

    /** The layout for a dataset. */
    Specification layoutFor(long totalBytes, Manifest manifest) {
        Specification layout = withRoomForFolders(packedLayout(totalBytes, manifest), manifest);
        return getsSeed(layout) ? Seeds.fromInput(layout, manifest) : layout;
    }

    /** The layout for a folder that is still being filled. */
    Specification layoutToPrepare(long expectedBytes) {
        Specification layout = layoutFor(expectedBytes);
        return getsSeed(layout) ? Seeds.drawn(layout) : layout;
    }

    private boolean getsSeed(Specification layout) {
        return Seeds.areWantedBy(plan.get(), layout) && sitesTakeSeeds.getAsBoolean();
    }

    /** Leaves out the parameters that a client adds by itself, unless the sites know them. At level 9 a job would refuse them. */
    void keepTo(LevelInForce level) {
        sitesTakeSeeds = level::isNewest;
        if (request.boundParameters().containsKey(Repeats.INCIDENTAL) && !level.isNewest()) {
            code = code.toBuilder()
                    .clearParameters()
                    .addAllParameters(Iterables.filter(
                            code.getParametersList(), each -> !each.getName().equals(Repeats.INCIDENTAL)))
                    .build();
        }
    }

    private Specification withRoomForFolders(Specification layout, Manifest manifest) {
        return request.partitions.isPresent() ? layout : FolderRoom.widened(layout, plan.get(), manifest);
    }

    /** A map reads several splits if one for each would cost too many votes. */
    private Specification packedLayout(long totalBytes, Manifest manifest) {
        Specification layout = layoutFor(totalBytes);
        long splitBytes = layout.getSplitBytes();
        long splits = Manifests.countSplits(manifest, splitBytes);
        int stripes = Math.max(1, layout.getStripes());
        if (Defaults.needsPackingForStripes(totalBytes, splits, stripes)
                && !plan.get().isRegroupable()) {
            // Its splits cannot be joined. One stripe keeps the votes few instead.
            return request.stripes.isPresent() ? layout : layoutFor(totalBytes, 1);
        }
        if (!mayJoinSplits()) {
            return layout;
        }
        Specification packed = Defaults.packed(layout, totalBytes, manifest);
        // Whoever gives a tiny input a size of splits wants those maps.
        return packed.equals(layout) && request.splitBytes.isEmpty()
                ? Defaults.packedIfTiny(layout, totalBytes, manifest)
                : packed;
    }

    /** Any other mapper could leave something for the next split: only the end of a task clears its files and its JVM. */
    private boolean mayJoinSplits() {
        return !request.separateSplits && plan.get().isRegroupable();
    }

    private List<Integer> partitions(long totalBytes, int stripes) {
        return plan.get()
                .partitions(
                        request.partitions.isPresent()
                                ? IntMath.divide(request.partitions.getAsInt(), stripes, RoundingMode.CEILING)
                                : Defaults.partitionsInEachStripe(totalBytes, stripes));
    }

    boolean hasFolders() {
        return plan.get().hasFolders();
    }

    boolean judgesFiles() {
        return plan.get().judgesFiles();
    }

    /** Empty for the default, and for a job that judges no files. */
    String rejectLimit() {
        return judgesFiles() ? request.parameters.getOrDefault(RejectLimit.PARAMETER, "") : "";
    }

    /** Leaves out the limit on rejected lines, if no map can see it. Sites keep map outputs under this. */
    Specification forMaps(Specification layout) {
        return layout.toBuilder()
                .clearParameters()
                .addAllParameters(Iterables.filter(
                        layout.getParametersList(),
                        each -> !each.getName().equals(RejectLimit.PARAMETER) || !judgesFiles()))
                .build();
    }

    /** What the sites are asked to prepare. Its {@code map_bytes} allow them to join {@link SmallFiles}. */
    Specification forPreparation(Specification layout) {
        return forMaps(layout).toBuilder()
                .setMapBytes(mayJoinSplits() ? SmallFiles.mapBytes(layout) : 0)
                .build();
    }

    /** A kept layout, with the maps that a preparation of these files has made. */
    Specification with(Specification brief, Manifest files) {
        boolean isUnjoined = brief.getSplitsPerMap() < 2 && brief.getMapBytes() == 0;
        return isUnjoined && mayJoinSplits() ? SmallFiles.joinedIn(with(brief), files) : with(brief);
    }

    /** This program in a layout from {@link Layouts#brief}, which has no {@link #differencesFrom differences} from it. */
    Specification with(Specification brief) {
        return Layouts.withSeed(
                brief.toBuilder().clearParameters().clearFiles().mergeFrom(code).build(), Layouts.seedOf(brief));
    }

    /** Whether the layout has far too few partitions for so much input. */
    boolean hasOutgrown(Specification layout, long totalBytes, Manifest manifest) {
        return partitions(totalBytes, Math.max(1, layout.getStripes())).get(0) > MOST_GROWTH * layout.getPartitions(0)
                || !withRoomForFolders(layout, manifest).equals(layout);
    }

    boolean hasClassOf(Specification layout) {
        return layout.getClassName().equals(code.getClassName());
    }

    /** Whether the job's plan can be cut so. Another client may have prepared a layout in which the job would fail. */
    boolean canRunIn(Specification layout) {
        List<Integer> partitions = layout.getPartitionsList();
        return (layout.getStripes() < 2 || mayHaveStripes())
                && (Layouts.seedOf(layout).isEmpty() || plan.get().takesSeed())
                && ((layout.getSplitsPerMap() < 2 && layout.getMapBytes() == 0) || mayJoinSplits())
                && partitions.stream()
                        .anyMatch(count -> plan.get().partitions(count).equals(partitions));
    }

    /** The options, in words, that rule out a layout from {@link Layouts#brief}. One that is left open rules out none. */
    List<String> differencesFrom(Specification brief) {
        return differencesBetween(Layouts.brief(forMaps(code)), Layouts.withSeed(brief, Optional.empty()));
    }

    private List<String> differencesBetween(Specification ours, Specification brief) {
        int stripes = Math.max(1, brief.getStripes());
        Map<String, Boolean> fits = new LinkedHashMap<>();
        fits.put("jar", ours.getCodeDigest().equals(brief.getCodeDigest()));
        fits.put("class", hasClassOf(brief));
        fits.put("parameters", ours.getParametersList().equals(brief.getParametersList()));
        fits.put("shipped files", ours.getFilesList().equals(brief.getFilesList()));
        fits.put("split size", request.splitBytes.orElse(brief.getSplitBytes()) == brief.getSplitBytes());
        fits.put("stripes", request.stripes.orElse(stripes) == stripes);
        fits.put(
                "partitions",
                request.partitions.isEmpty()
                        || (allowsStripes(stripes) && partitions(0, stripes).equals(brief.getPartitionsList())));
        return fits.keySet().stream().filter(aspect -> !fits.get(aspect)).toList();
    }

    /** The options, in words, in which this program is no repeat of a bound job. */
    List<String> differencesFromBound(Specification bound) {
        // An earlier release may not have had an incidental parameter at all.
        Specification.Builder comparable = Layouts.withSeed(bound, Optional.empty()).toBuilder();
        if (Iterables.elementsEqual(essentialParametersOf(comparable.build()), essentialParametersOf(code))) {
            comparable.clearParameters().addAllParameters(code.getParametersList());
        }
        return differencesBetween(Layouts.brief(code), Layouts.brief(comparable.build()));
    }

    private Iterable<?> essentialParametersOf(Specification specification) {
        return Iterables.filter(
                specification.getParametersList(),
                each -> !request.incidental.contains(each.getName())
                        && !each.getName().equals(Repeats.INCIDENTAL)
                        && !each.getValue().equals(request.layoutDefaults.get(each.getName())));
    }

    Set<ByteString> missingAt(SiteConnection site) {
        Set<ByteString> missing = new LinkedHashSet<>(blobs.keySet());
        missing.retainAll(site.files()
                .withDeadline(Patience.after(site.patience().answer()))
                .missingBlobs(
                        BlobDigests.newBuilder().addAllDigests(blobs.keySet()).build())
                .getDigestsList());
        return missing;
    }

    void upload(SiteConnection site, Set<ByteString> missing) {
        if (missing.isEmpty()) {
            return;
        }
        try (UploadStream upload = new UploadStream(site)) {
            missing.forEach(digest -> upload.send(UploadPiece.newBuilder().setBlob(digest), blobs.get(digest)));
            upload.finish();
        }
    }
}
