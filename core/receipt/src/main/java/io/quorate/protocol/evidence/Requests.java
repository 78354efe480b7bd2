package io.quorate.protocol.evidence;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.quorate.protocol.model.Expiries;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.StripeOrders;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.DatasetBinding;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SiteAssignment;
import io.quorate.protocol.wire.SiteMoment;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SubmitJob;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** Reads the client's request out of a value that was already checked, or decided. */
public final class Requests {
    private Requests() {}

    public static SubmitJob submitOf(JobBinding binding) {
        return read(binding.getRequest()).getSubmitJob();
    }

    public static BindDataset datasetOf(DatasetBinding binding) {
        return read(binding.getRequest()).getBindDataset();
    }

    public static RemoveDataset removalOf(Signed request) {
        return read(request).getRemoveDataset();
    }

    /** What a removal names of a dataset's or a job's binding. */
    public static ByteString digestOfBinding(Proposal binding) {
        Signed request = Authority.requestIn(binding).orElseThrow();
        return new Hasher("quorate binding")
                .add(request.getSigner())
                .add(request.getPayload())
                .finish();
    }

    /** Whether the request names a binding, and its dataset or job is known to have another. */
    public static boolean namesAnotherBinding(Request request, Function<String, Optional<Proposal>> decided) {
        if (request.getBindingDigest().isEmpty()) {
            return false;
        }
        String subject = request.hasRemoveOutput()
                ? Names.JOB + request.getRemoveOutput().getJobId()
                : Names.DATASET + request.getRemoveDataset().getName();
        return decided.apply(subject)
                .filter(binding -> !digestOfBinding(binding).equals(request.getBindingDigest()))
                .isPresent();
    }

    /** The value that carries out a request which may name moments. A job's still lacks its order of sites. */
    public static Optional<Proposal> effectOf(Signed signed) {
        Request request = read(signed);
        RemoveDataset removal = request.getRemoveDataset();
        Proposal.Builder value = Proposal.newBuilder();
        return switch (request.getKindCase()) {
            case REMOVE_DATASET ->
                Optional.of(
                        removal.hasCondition()
                                ? value.setName(Expiries.nameOf(removal))
                                        .setExpired(signed)
                                        .build()
                                : value.setName(Names.REMOVAL + removal.getName())
                                        .setRemoval(signed)
                                        .build());
            case REMOVE_OUTPUT ->
                Optional.of(value.setName(
                                Names.OUTPUT_REMOVAL + request.getRemoveOutput().getJobId())
                        .setOutputRemoval(signed)
                        .build());
            case REMOVE_NIGHT ->
                Optional.of(value.setName(
                                Names.NIGHT_REMOVAL + request.getRemoveNight().getNight())
                        .setNightRemoval(signed)
                        .build());
            case CANCEL_JOB ->
                Optional.of(value.setName(Names.OUTCOME + request.getCancelJob().getId())
                        .setCancelled(signed)
                        .build());
            case SUBMIT_JOB ->
                Optional.of(value.setName(Names.JOB + request.getSubmitJob().getId())
                        .setJob(JobBinding.newBuilder().setRequest(signed))
                        .build());
            case BIND_DATASET, CLOSE_NIGHT, KIND_NOT_SET -> Optional.empty();
        };
    }

    /** By site. */
    public static Map<String, SiteMoment> momentsOf(Signed request) {
        return read(request).getMomentsMap();
    }

    /** Every folder that holds files of the dataset. */
    public static List<String> rootsOf(BindDataset dataset) {
        return Stream.concat(Stream.of(dataset.getRoot()), dataset.getBaseRootsList().stream())
                .toList();
    }

    /** About the heap that a site takes to hold the parsed specification, and to keep track of its shipped files. */
    public static long heapBytesOf(Specification specification) {
        return specification.getSerializedSize()
                + 128L * specification.getParametersCount()
                + 512L * (specification.getFilesCount() + specification.getMoreInputsCount());
    }

    /** How many sites are active from the start. */
    public static int replicasOf(SubmitJob job, Federation federation) {
        return Math.max(job.getReplicas(), federation.witnesses());
    }

    public static StripeOrders ordersOf(JobBinding binding, Federation federation) {
        SubmitJob job = submitOf(binding);
        return new StripeOrders(
                assignmentOf(binding, federation),
                replicasOf(job, binding, federation),
                new Stripes(job.getSpecification()).count());
    }

    /** The order of sites is always the binding's. A correct site proposes the one that the job's assignment has. */
    public static SiteAssignment assignmentOf(JobBinding binding, Federation federation) {
        SubmitJob job = submitOf(binding);
        return job.hasAssignment()
                ? job.getAssignment().toBuilder()
                        .clearOrder()
                        .addAllOrder(binding.getOrderList())
                        .build()
                : StripeOrders.assignmentOf(binding, replicasOf(job, binding, federation));
    }

    /** A job of an earlier epoch may have had fewer sites than f+1 is now. */
    private static int replicasOf(SubmitJob job, JobBinding binding, Federation federation) {
        return Math.min(replicasOf(job, federation), binding.getOrderCount());
    }

    public static Request read(Signed request) {
        try {
            return Request.parseFrom(request.getPayload());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a request was used before it was checked", e);
        }
    }
}
