package io.quorate.check.drive;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * An endless series of episodes for four sites and f = 1, which follows from the seed alone. Faults are dealt from
 * shuffled decks, so that every kind comes up before any repeats.
 *
 * <p>A card is one or more lab commands. {@code $s} is the faulty site, {@code $m} one of its machines, and {@code $1}
 * to {@code $3} the other sites. {@code $input} and {@code $output} are filled in when the fault strikes.
 */
final class Schedule {
    private static final List<String> WITHIN_F = List.of(
            "kill $s",
            "kill $s:coordinator",
            "kill $s:engine",
            "kill $m",
            "kill $s:coordinator; restart $s; kill $s:coordinator; restart $s",
            "pause $s",
            "pause $s; resume $s; pause $s; resume $s",
            "pause $s:coordinator",
            "pause $s:engine",
            "pause $m",
            "cut $s",
            "cut $s --one-way",
            "partition $s $1,$2,$3",
            "partition $s $1",
            "partition $s $1,$2",
            "wipe $s",
            "wipe $s; wipe $s",
            "kill $s; wipe $s",
            "rollback $s",
            "snapshot $s; rollback $s; rollback $s",
            "fill $s",
            "fill $s --only store",
            "fill $s --only scratch",
            "slow $s --speed 0.2",
            "corrupt $s --at map --rate 1",
            "corrupt $m --at map --rate 0.2",
            "corrupt $s --at shuffle --rate 0.5",
            "corrupt $s --at reduce --rate 1",
            "corrupt $s --at output --rate 0.7",
            "damage $s --input $input --how flip --all",
            "damage $s --input $input --how truncate",
            "damage $s --output $output --how flip --all",
            "lie $s --how equivocate",
            "lie $s --how equivocate --to $1",
            "lie $s --how withhold",
            "lie $s --how withhold --what votes,reveals,statements,register --to $1,$2",
            "lie $s --how trickle",
            "lie $s --how stall",
            "lie $s --how forge",
            "lie $s --how flood --to $1",
            "lie $s --how false-store",
            "lie $s --how echo",
            "lie $s --how wrong-bytes");

    private static final List<String> LIES =
            WITHIN_F.stream().filter(card -> card.startsWith("lie")).toList();

    /** One site at a time, but each job meets several. These are played alone, since they end with another site down. */
    private static final List<String> WANDERING = List.of(
            "cut $s; heal; cut $1; heal; cut $2",
            "cut $s --one-way; heal; pause $1; resume $1; partition $2 $s,$3",
            "kill $s; restart $s --wait; kill $1; restart $1 --wait; kill $2",
            "kill $s:coordinator; restart $s --wait; kill $1:coordinator; restart $1 --wait; pause $2",
            "corrupt $s --at map --rate 1; heal; corrupt $1 --at reduce --rate 1; heal; cut $2",
            "kill $s:engine; kill $1:engine; kill $2:engine; kill $3:engine; cut $s");

    /** Longer than the two minutes after which the others stop counting on a silent site's copies. */
    private static final int LONG_OUTAGE_MILLIS = 140_000;

    private static final List<String> LONG_OUTAGE = List.of("kill $s", "cut $s", "pause $s", "cut $s --one-way");

    /** A correct site may have bad machines, so these come on top of the f faulty sites. */
    private static final List<String> BAD_MACHINE = List.of(
            "corrupt $m --at map --count 2",
            "corrupt $m --at shuffle --count 2",
            "corrupt $m --at reduce --count 1",
            "corrupt $m --at output --count 1",
            "kill $m");

    /** Never more than one site that lies or loses its disk. */
    private static final List<String> BEYOND_F = List.of(
            "kill $s; kill $1",
            "pause $s; cut $1",
            "cut $s --one-way; kill $1:coordinator",
            "cut $s; pause $1; kill $2",
            "kill $s; kill $1; kill $2; kill $3",
            "partition $s,$1 $2,$3",
            "partition $s,$1 $2,$3; kill $2:coordinator; restart $2",
            "corrupt $s --at map --rate 1; corrupt $1 --at map --rate 1; corrupt $2 --at map --rate 1",
            "corrupt $s --at reduce --rate 1; corrupt $1 --at reduce --rate 1; kill $2",
            "corrupt $s --at map --rate 0.5; corrupt $1 --at reduce --rate 0.5",
            "lie $s --how equivocate; partition $1 $2,$3",
            "lie $s --how echo; corrupt $1 --at map --rate 1; pause $2",
            "lie $s --how forge; corrupt $1 --at reduce --rate 1; corrupt $2 --at reduce --rate 1",
            "kill $1; wipe $s",
            "pause $1; rollback $s",
            "partition $s,$1 $2,$3; heal; partition $s,$2 $1,$3; heal; partition $s,$3 $1,$2",
            "kill $s:coordinator; kill $1:coordinator; restart $s; kill $2:coordinator; restart $1;"
                    + " kill $3:coordinator; restart $2; kill $s:coordinator; restart $3",
            "lie $s --how equivocate; kill $1:coordinator; restart $1; cut $2; kill $3:coordinator; restart $3",
            "snapshot $s; partition $1 $2,$3; rollback $s; heal; partition $s,$1 $2,$3",
            "cut $1; wipe $s; kill $2:coordinator; restart $2; kill $s:coordinator; restart $s");

    private static final List<String> LIES_BEYOND_F =
            BEYOND_F.stream().filter(card -> card.startsWith("lie")).toList();

    record Step(int delayMillis, String command) {
        boolean isFault() {
            return Stream.of("restart", "resume", "heal", "snapshot").noneMatch(command::startsWith);
        }
    }

    /** @param sites all that a step touches, the most faulty first */
    record Episode(boolean beyondF, List<String> sites, List<Step> steps, int holdMillis) {
        boolean has(String... verbs) {
            return steps.stream().anyMatch(step -> Stream.of(verbs).anyMatch(step.command::startsWith));
        }

        boolean losesData() {
            return has("wipe", "rollback", "damage");
        }

        /** A liar's bytes, catching up and rescues are outside the traffic bound, and the links cannot tell them apart. */
        boolean isOutsideTrafficBound() {
            return losesData() || has("lie") || holdMillis == LONG_OUTAGE_MILLIS;
        }

        /** Two sites are dark for everyone. A partition does not count, since a client could carry messages across. */
        boolean leavesNoQuorum() {
            return beyondF
                    && !has("restart", "resume", "heal")
                    && steps.stream()
                                    .filter(step -> step.command.matches("(kill|pause|cut) .*"))
                                    .count()
                            > 1;
        }

        String description() {
            return String.join("; ", steps.stream().map(Step::command).toList());
        }
    }

    private final Random random;
    private final List<String> sites;
    private final int machinesPerSite;
    private final Deque<String> within = new ArrayDeque<>();
    private final Deque<String> beyond = new ArrayDeque<>();
    private final Deque<String> wandering = new ArrayDeque<>();
    private final Deque<String> lies = new ArrayDeque<>();
    private final Deque<String> liesBeyond = new ArrayDeque<>();
    private final boolean manyLies;
    private int dealt;

    /** @param manyLies whether the faulty site lies in every plain episode, and in every other one beyond f */
    Schedule(Random random, List<String> sites, int workers, boolean manyLies) {
        this.manyLies = manyLies;
        this.random = random;
        this.sites = List.copyOf(sites);
        this.machinesPerSite = Math.max(1, workers);
    }

    Episode next() {
        List<String> order = new ArrayList<>(sites);
        Collections.shuffle(order, random);
        int number = dealt++;
        boolean beyondF = number % 4 == 1;
        boolean isLong = number % 24 == 7;
        List<Step> steps = new ArrayList<>();
        if (beyondF) {
            boolean lying = manyLies && number % 8 == 5;
            steps.addAll(play(lying ? deal(liesBeyond, LIES_BEYOND_F) : deal(beyond, BEYOND_F), order));
        } else if (isLong) {
            steps.addAll(play(LONG_OUTAGE.get(random.nextInt(LONG_OUTAGE.size())), order));
        } else if (number % 8 == 2) {
            steps.addAll(play(deal(wandering, WANDERING), order));
        } else {
            if (random.nextBoolean()) {
                List<String> another = List.of(order.get(1), order.get(0), order.get(2), order.get(3));
                steps.addAll(play(BAD_MACHINE.get(random.nextInt(BAD_MACHINE.size())), another));
            }
            steps.addAll(play(manyLies ? deal(lies, LIES) : deal(within, WITHIN_F), order));
            if (random.nextBoolean()) {
                steps.addAll(play(deal(within, WITHIN_F), order));
            }
        }
        List<String> touched = order.stream()
                .filter(site -> steps.stream()
                        .anyMatch(step -> step.command.matches("\\S+ " + site + "\\b.*|\\S+ " + site + "\\d.*")))
                .toList();
        return new Episode(beyondF, touched, steps, isLong ? LONG_OUTAGE_MILLIS : 1_000 + random.nextInt(6_000));
    }

    /** A lie for the first of these sites. */
    String nextLie(List<String> order) {
        return play(deal(lies, LIES), order).get(0).command();
    }

    private String deal(Deque<String> deck, List<String> cards) {
        if (deck.isEmpty()) {
            List<String> shuffled = new ArrayList<>(cards);
            Collections.shuffle(shuffled, random);
            deck.addAll(shuffled);
        }
        return deck.pop();
    }

    private List<Step> play(String card, List<String> order) {
        String commands = card.replace("$s", order.get(0))
                .replace("$m", order.get(0) + (1 + random.nextInt(machinesPerSite)))
                .replace("$1", order.get(1))
                .replace("$2", order.get(2))
                .replace("$3", order.get(3));
        return Stream.of(commands.split("; ", -1))
                .map(command -> new Step(random.nextInt(random.nextBoolean() ? 300 : 3_000), command))
                .toList();
    }
}
