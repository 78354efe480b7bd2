package io.quorate.sandbox.keeper;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.keeper.Sockets.Address;
import io.quorate.sandbox.keeper.Walk.Place;
import io.quorate.sandbox.linux.Linux;
import io.quorate.sandbox.linux.Ptrace;
import io.quorate.sandbox.linux.SystemCalls;
import java.util.List;
import java.util.Optional;

/** The handlers that {@code system-calls} names. */
record Handlers(
        Lookups lookups,
        Changes changes,
        Moves moves,
        SiteLocks locks,
        Processes processes,
        Sockets sockets,
        SharedObjects objects,
        IgnoredSignals signals,
        SignalReaders readers,
        CutCalls cutCalls,
        Encounters met) {
    private static final int NETLINK_SOCK_DIAG = 4;
    private static final int SECCOMP_FILTER_FLAG_NEW_LISTENER = 8;

    /** A handler's arguments, picked from the call's as the table says. Those that it does not list are 0. */
    private record Picked(Tracee thread, Ptrace.CallInfo call, List<String> places) {
        long word(int index) {
            String place = index < places.size() ? places.get(index) : "=0";
            return switch (place.charAt(0)) {
                case '.' -> Linux.AT_FDCWD;
                case '=' -> Long.parseLong(place, 1, place.length(), 10);
                default -> call.argument(place.charAt(0) - '0');
            };
        }

        int integer(int index) {
            return (int) word(index);
        }

        Place place(int index) {
            return new Place(thread, integer(index), thread.string(word(index + 1)));
        }

        Address address(int index) {
            return Address.at(thread, word(index), integer(index + 1));
        }
    }

    /** For a thread that the filter has stopped. */
    Handling handle(Tracee thread, Ptrace.CallInfo info) {
        Optional<SystemCalls.Call> call = SystemCalls.HERE.call(info.number());
        if (info.processor() != SystemCalls.HERE.number("AUDIT_ARCH")
                || call.isEmpty()
                || call.get().handler().isEmpty()) {
            met.meet(Kind.FOREIGN, "");
            return Handling.PASS;
        }
        thread.begins(call.get().name());
        return handling(
                call.get().handler(),
                thread,
                new Picked(thread, info, call.get().places()));
    }

    private Handling handling(String handler, Tracee thread, Picked given) {
        return switch (handler) {
            case "open_file" -> changes.open(given.place(0), given.integer(2));
            case "open_as_told" ->
                changes.open(
                        given.place(0), thread.struct(given.word(2), Long.BYTES).getLong());
            case "ask_for_rights" -> changes.askForRights(given.place(0), given.integer(2), given.integer(3));
            case "change_file" -> changes.changeFile(given.place(0), given.integer(2));
            case "change_entry" -> changes.changeEntry(given.place(0));
            case "link_entry" -> moves.link(given.place(0), given.place(2), given.integer(4));
            case "rename_entry" -> moves.rename(given.place(0), given.place(2), given.integer(4));
            case "lock_file" -> locks.lockFile(thread, given.integer(0), given.integer(1));
            case "lock_record" -> locks.lockRecord(thread, given.integer(0), given.integer(1), given.word(2));
            case "bind_socket" -> sockets.bind(thread, given.integer(0), given.address(1));
            case "call_socket" -> sockets.call(thread, given.address(0));
            case "send_message" -> {
                long[] messages = Tracee.messagesAt(given.word(0), given.integer(1));
                readers.checkSent(thread, messages);
                yield sockets.send(thread, messages);
            }
            case "seek_by_key" -> objects.seekByKey(thread.callName(), given.integer(0));
            case "wait_for_signal" -> cutCalls.waitForSignal(thread);
            case "make_signal_reader" -> readers.make(thread);
            default -> {
                note(handler, thread, given);
                yield Handling.PASS;
            }
        };
    }

    private void note(String handler, Tracee thread, Picked given) {
        switch (handler) {
            case "look" -> lookups.look(given.place(0), given.integer(2));
            case "enter_folder" -> lookups.enterFolder(given.place(0));
            case "execute" -> lookups.execute(given.place(0));
            case "list_folder" -> lookups.list(thread, given.integer(0));
            case "watch_file" -> lookups.watch(given.place(0));
            case "ask_for_sockets" -> {
                if (given.integer(1) == NETLINK_SOCK_DIAG) {
                    processes.noteSearch(thread, "sockets");
                }
            }
            case "seek_process" -> processes.seek(given.integer(0));
            case "send_signal" -> {
                signals.beforeSending(thread, given.integer(1));
                processes.seek(given.integer(0));
            }
            case "set_action" -> signals.setAction(thread, given.word(1));
            case "set_timer" -> signals.setTimer(thread);
            case "share_signal_readers" -> readers.share();
            case "seek_by_number" -> objects.seekByNumber(thread.callName(), given.integer(0));
            case "open_queue" -> objects.seekQueue(thread.callName(), thread.string(given.word(0)));
            // Its own listener would get its calls first.
            case "add_filter" ->
                met.meetIf((given.word(0) & SECCOMP_FILTER_FLAG_NEW_LISTENER) != 0, Kind.UNSEEN, thread.callName());
            case "give_up" -> thread.cannotBeFollowed();
            default -> throw new IllegalStateException("system-calls names the unknown handler " + handler);
        }
    }
}
