package io.quorate.engine.plan;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.SetAsideRange;
import io.quorate.exchange.OutputId;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.KeptOutputs;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What a {@link MapOutputCache} knows of its prepared outputs, for the next engine of the same code. Immutable. */
public final class KeptList {
    /** The outputs are listed under the digests of their splits. */
    record Group(
            MapOutputCache.Key key, KeptOutputs summary, List<Map.Entry<ByteString, MapOutputCache.Output>> outputs) {}

    final List<Group> groups;

    KeptList(List<Group> groups) {
        this.groups = groups;
    }

    public void writeTo(OutputStream stream) throws IOException {
        CodedOutputStream out = CodedOutputStream.newInstance(stream);
        out.writeInt32NoTag(groups.size());
        for (Group group : groups) {
            out.writeBytesNoTag(group.key().layout());
            out.writeStringNoTag(group.key().root());
            out.writeBytesNoTag(group.key().manifest());
            out.writeMessageNoTag(group.summary());
            out.writeInt32NoTag(group.outputs().size());
            for (Map.Entry<ByteString, MapOutputCache.Output> entry : group.outputs()) {
                out.writeBytesNoTag(entry.getKey());
                write(entry.getValue(), out);
            }
        }
        out.flush();
    }

    private static void write(MapOutputCache.Output output, CodedOutputStream out) throws IOException {
        out.writeFixed64NoTag(output.place().id().owner());
        out.writeFixed64NoTag(output.place().id().serial());
        out.writeInt32NoTag(output.place().task());
        out.writeStringNoTag(output.place().holder().name());
        out.writeInt64NoTag(output.bytes());
        out.writeInt32NoTag(output.stripes().size());
        for (int index = 0; index < output.stripes().size(); index++) {
            out.writeInt32NoTag(output.stripes().get(index));
            out.writeMessageNoTag(output.attempts().get(index).unpack());
        }
        List<SetAsideRange> ranges =
                output.records().map(SetAsideRecords::ranges).orElse(List.of());
        out.writeInt32NoTag(ranges.size());
        for (SetAsideRange range : ranges) {
            out.writeInt32NoTag(range.stripe());
            out.writeInt64NoTag(range.lengthBytes());
        }
    }

    /** No executor holds its outputs yet. */
    public static KeptList readFrom(CodedInputStream in) throws IOException {
        List<Group> groups = new ArrayList<>();
        for (int groupsLeft = in.readInt32(); groupsLeft > 0; groupsLeft--) {
            MapOutputCache.Key key = new MapOutputCache.Key(in.readBytes(), in.readString(), in.readBytes());
            KeptOutputs summary = KeptOutputs.parseFrom(in.readBytes());
            CounterNames names = new CounterNames();
            List<Map.Entry<ByteString, MapOutputCache.Output>> outputs = new ArrayList<>();
            for (int left = in.readInt32(); left > 0; left--) {
                outputs.add(Map.entry(in.readBytes(), readOutput(in, names)));
            }
            outputs.removeIf(entry -> !entry.getValue().attempts().stream().allMatch(KeptAttempt::isWhole));
            groups.add(new Group(key, summary, outputs));
        }
        return new KeptList(groups);
    }

    private static MapOutputCache.Output readOutput(CodedInputStream in, CounterNames names) throws IOException {
        RoundState.Place place = new RoundState.Place(
                new OutputId(in.readFixed64(), in.readFixed64()),
                in.readInt32(),
                new MachineInfo("", in.readString(), "", 0));
        long bytes = in.readInt64();
        List<Integer> stripes = new ArrayList<>();
        List<KeptAttempt> attempts = new ArrayList<>();
        for (int left = in.readInt32(); left > 0; left--) {
            stripes.add(in.readInt32());
            attempts.add(KeptAttempt.of(Attempt.parseFrom(in.readBytes()), names));
        }
        List<SetAsideRange> ranges = new ArrayList<>();
        for (int left = in.readInt32(); left > 0; left--) {
            ranges.add(new SetAsideRange(
                    SetAsideRange.INHERITED,
                    Assignment.runOf(place.id()),
                    in.readInt32(),
                    place.task(),
                    place.id().owner(),
                    in.readInt64()));
        }
        Optional<SetAsideRecords> records = ranges.isEmpty()
                ? Optional.empty()
                : Optional.of(new SetAsideRecords(place.holder(), List.copyOf(ranges)));
        return new MapOutputCache.Output(List.copyOf(stripes), List.copyOf(attempts), place, bytes, records, 0);
    }
}
