package io.quorate.protocol.register;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.evidence.Evidence;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.JobBinding;
import io.quorate.protocol.wire.PlanApproval;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RegisterMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** One site's process and disk, around a real {@link Register}. Twins are two nodes of one site. */
final class Node implements Register.Host {
    final String site;
    final List<String> told = new ArrayList<>();
    SortedMap<String, ByteString> journal;
    Function<Proposal, Validity> judge = this::judgeByLabel;

    /** A lie, without which a site that has lost its disk would not count this one's answers. */
    boolean claimsToBeCaughtUp;

    boolean isAllSaved;

    private final Network network;

    /** Both are the network's own, until the node is moved to an epoch. */
    private Optional<SignatureVerifier> verifier = Optional.empty();

    private Optional<Referee> referee = Optional.empty();
    private Outbox outbox = new Outbox();
    private Optional<Register> register = Optional.empty();

    Node(Network network, String site) {
        this.network = network;
        this.site = site;
        journal = Register.firstJournal(network.federation, site);
    }

    /** A value that its label tells apart from others, and that is valid unless the label is "bad". */
    static Proposal proposal(String name, String label) {
        return Proposal.newBuilder()
                .setName(name)
                .setJob(JobBinding.newBuilder().addOrder(label))
                .build();
    }

    /** It is down afterwards. */
    void moveTo(Federation epoch, Referee ofEpoch) {
        crash();
        verifier = Optional.of(network.verifierOf(epoch));
        referee = Optional.of(ofEpoch);
    }

    int epoch() {
        return verifier().federation().epoch();
    }

    Referee referee() {
        return referee.orElse(network.referee);
    }

    private SignatureVerifier verifier() {
        return verifier.orElse(network.verifier);
    }

    boolean isInDoubt() {
        return !register().doubtedNames().isEmpty();
    }

    Register register() {
        return register.orElseThrow();
    }

    List<Decision> decisions() {
        return register().decidedNames("").stream()
                .map(name -> register().decision(name).orElseThrow())
                .toList();
    }

    boolean isUp() {
        return register.isPresent();
    }

    boolean isCaughtUp() {
        return isUp() && register().isCaughtUp();
    }

    Optional<String> label(String name) {
        return register.flatMap(it -> it.value(name))
                .map(value -> value.getJob().getOrder(0));
    }

    void start() {
        outbox = new Outbox();
        told.clear();
        Context context = new Context(
                site,
                network.random.nextLong(),
                verifier(),
                network.signer(site),
                Timing.DEFAULT,
                outbox,
                new Recovered(journal));
        register = Optional.of(new Register(context, this, new Recovered(new TreeMap<>(journal)), network.nowMillis));
    }

    void crash() {
        register = Optional.empty();
    }

    void restartWith(SortedMap<String, ByteString> disk) {
        journal = new TreeMap<>(disk);
        start();
    }

    void wipe() {
        restartWith(new TreeMap<>());
    }

    void offer(String name, String label) {
        step(it -> it.offer(proposal(name, label), network.nowMillis));
    }

    /** One turn of the shell: calls the register, syncs the journal, then sends. */
    void step(Consumer<Register> call) {
        if (!isUp()) {
            return;
        }
        call.accept(register());
        Effects effects = outbox.take();
        if (!effects.journal().isEmpty() && network.random.nextDouble() < network.crashBeforeSync) {
            crash();
            return;
        }
        save(effects.journal());
        effects.messages()
                .forEach(envelope -> network.send(
                        this, envelope.to(), asTold(envelope.message().getRegister())));
    }

    private RegisterMessage asTold(RegisterMessage message) {
        RegisterMessage.Builder told = message.toBuilder();
        if (claimsToBeCaughtUp && message.hasOpenInstances()) {
            told.getOpenInstancesBuilder().setMemory(RegisterMessage.Memory.CAUGHT_UP);
        }
        return told.build();
    }

    void save(List<Effects.JournalChange> changes) {
        for (Effects.JournalChange change : changes) {
            if (change instanceof Effects.Put put) {
                journal.put(put.key(), put.value());
            } else if (change instanceof Effects.Erase erase) {
                journal.subMap(erase.prefix(), erase.prefix() + Character.MAX_VALUE)
                        .clear();
            }
        }
    }

    @Override
    public Validity judge(Proposal proposal) {
        Validity verdict = Names.isOfAnEpoch(proposal.getName())
                ? new Evidence(verifier()).check(proposal, register()::value)
                : judge.apply(proposal);
        return register()
                .whyNotToSupport(proposal)
                .filter(unused -> verdict instanceof Validity.Valid)
                .<Validity>map(Validity.Waiting::new)
                .orElse(verdict);
    }

    @Override
    public boolean isQuiet(String peer) {
        return false;
    }

    @Override
    public boolean isSilent(String peer) {
        return network.silence.test(this, peer);
    }

    @Override
    public void decided(Proposal proposal) {
        checkState(!told.contains(proposal.getName()), "%s was told twice of %s", site, proposal.getName());
        told.add(proposal.getName());
    }

    /** A node has no store: the simulation has. */
    @Override
    public boolean isStoreChecked() {
        return true;
    }

    @Override
    public StoreVerdict storeVerdict() {
        return StoreVerdict.UNREAD;
    }

    @Override
    public boolean isAllSaved() {
        return isAllSaved;
    }

    @Override
    public Optional<String> whyNotToApprove(PlanApproval approval) {
        return Optional.empty();
    }

    @Override
    public Optional<String> whyNotToHandOver() {
        return Optional.empty();
    }

    Validity judgeByLabel(Proposal proposal) {
        String job = Names.JOB + Names.subjectOf(proposal.getName());
        if (!proposal.hasJob() || proposal.getJob().getOrderList().contains("bad")) {
            return new Validity.Invalid("it has no evidence");
        }
        return proposal.getName().startsWith(Names.OUTCOME)
                        && register().decision(job).isEmpty()
                ? new Validity.Needs(job)
                : new Validity.Valid();
    }
}
