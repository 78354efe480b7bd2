package io.quorate.protocol.register;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.stream.Stream;

/** What polkas bind a site to on one name: Tendermint's locked value and valid value. */
final class Locks {
    /** A polka is acted on only together with its value, so that whoever shows it can hand that on. */
    record Backed(Polka polka, Value value) {}

    private Optional<Backed> lock = Optional.empty();
    private Optional<Polka> rival = Optional.empty();
    private Optional<Backed> latest = Optional.empty();

    Optional<Backed> lock() {
        return lock;
    }

    /**
     * A polka of the lock's round for another value. It takes a site that prevoted, lost its disk
     * before any peer heard of it, and prevoted again. A site that adopts its lock from others
     * cannot tell which of the two it held, and so supports neither.
     */
    Optional<Polka> rival() {
        return rival;
    }

    /** The polka of the highest round. Its value is the one to propose. */
    Optional<Backed> latest() {
        return latest;
    }

    boolean isNews(Polka polka) {
        return latest.isEmpty() || polka.round() > latest.get().polka().round();
    }

    void learn(Backed backed) {
        if (isNews(backed.polka())) {
            latest = Optional.of(backed);
        }
    }

    void lockOn(Backed backed) {
        if (lock.isPresent() && backed.polka().round() <= lock.get().polka().round()) {
            noteRival(backed.polka());
            return;
        }
        lock = Optional.of(backed);
        rival = Optional.empty();
        if (latest.isEmpty() || backed.polka().round() >= latest.get().polka().round()) {
            latest = lock;
        }
    }

    void noteRival(Polka polka) {
        if (lock.filter(held -> held.polka().round() == polka.round()
                        && !held.polka().digest().equals(polka.digest()))
                .isPresent()) {
            rival = Optional.of(polka);
        }
    }

    /** Whether the site may prevote a value, given the latest polka that it knows for that value. */
    boolean permit(ByteString digest, Optional<Polka> polka) {
        if (lock.isEmpty()) {
            return true;
        }
        Polka locked = lock.get().polka();
        return (rival.isEmpty() && locked.digest().equals(digest))
                || polka.filter(it -> it.round() > locked.round()).isPresent();
    }

    Stream<Value> values() {
        return Stream.concat(lock.stream(), latest.stream()).map(Backed::value);
    }
}
