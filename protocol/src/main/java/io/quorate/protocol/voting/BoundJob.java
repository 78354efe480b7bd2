package io.quorate.protocol.voting;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Requests;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.TaskLayout;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SubmitJob;
import io.quorate.protocol.wire.TaskResult;
import java.util.List;

/** What the register has fixed about a job. The same at every site. */
record BoundJob(
        String id,
        Specification specification,
        ByteString specificationDigest,
        ByteString key,
        TaskLayout layout,
        ImmutableList<String> order,
        int replicas,
        long deadlineMillis) {

    static BoundJob of(JobBinding binding, Federation federation) {
        SubmitJob submit = Requests.submitOf(binding);
        ByteString digest = Digests.of(submit.getSpecification());
        return new BoundJob(
                submit.getId(),
                submit.getSpecification(),
                digest,
                Digests.jobKey(submit.getId(), digest),
                new TaskLayout(submit.getSpecification()),
                ImmutableList.copyOf(binding.getOrderList()),
                Requests.replicasOf(submit, federation),
                submit.getDeadlineMillis());
    }

    List<String> active() {
        return order.subList(0, replicas);
    }

    ByteString seal(String site, int task, TaskResult result) {
        return Digests.seal(site, key, task, result);
    }
}
