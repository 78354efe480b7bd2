package io.quorate.check.drive;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.check.record.Event.Ending;
import io.quorate.check.record.Event.Order;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A bank that delivers one small file after another, and never closes, so that only the sites' word keeps them. */
final class SteadyBank {
    private static final String CODE = "BANK1000";

    private final Session house;
    private final Session bank;
    private final String night;
    private final List<String> lines;
    private final List<String> acknowledged = new CopyOnWriteArrayList<>();
    private int written;

    /** @param payments lines of any banks */
    SteadyBank(Session house, Lab lab, List<String> payments) {
        this.house = house;
        bank = house.at(Homes.empty(house));
        night = house.ledger().name("steady");
        lines = payments.stream()
                .filter(line -> line.startsWith(CODE, line.indexOf(',') + 1))
                .distinct()
                .toList();
        lab.tend("add-bank " + CODE + " " + bank.commandLine().home());
    }

    void deliverOne() {
        var unused = deliverOne(bank);
    }

    /** With the client that this script starts. It must not fail. */
    void deliverOneFrom(Path launcher) {
        CommandLine.Result result = deliverOne(bank.from(launcher));
        house.recorder()
                .add(new Order(
                        Order.DELIVERY + launcher,
                        false,
                        result.startMillis(),
                        result.endMillis(),
                        result.exit(),
                        result.errors()));
    }

    private CommandLine.Result deliverOne(Session as) {
        Path file = house.commandLine().scratch().resolve(night + "-" + written + ".csv");
        try {
            Files.write(file, List.of(lines.get(written++ % lines.size())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        CommandLine.Result result = run(as, "deliver", night, file.toString());
        if (result.exit() == 0) {
            acknowledged.add(file.getFileName().toString());
        }
        return result;
    }

    /** For each file that is acknowledged by now, the sites that list it. */
    Map<String, List<String>> holders() {
        Map<String, List<String>> holders = new TreeMap<>();
        acknowledged.forEach(name -> holders.put(name, List.of()));
        JsonObject reply = run(house, "deliveries", night, "--json").reply();
        if (reply != null && reply.get("banks") instanceof JsonArray banks) {
            for (JsonElement each : banks) {
                for (JsonElement file : each.getAsJsonObject().getAsJsonArray("files")) {
                    holders.replace(
                            file.getAsJsonObject().get("name").getAsString(),
                            file.getAsJsonObject().getAsJsonArray("sites").asList().stream()
                                    .map(JsonElement::getAsString)
                                    .toList());
                }
            }
        }
        return holders;
    }

    private static CommandLine.Result run(Session as, String... words) {
        return as.commandLine().run(List.of(words), as.patience(), Ending.HUNG);
    }
}
