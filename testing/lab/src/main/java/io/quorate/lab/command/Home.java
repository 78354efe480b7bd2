package io.quorate.lab.command;

import io.quorate.lab.hosts.Bundle;
import io.quorate.lab.plan.LabHome;
import io.quorate.lab.site.Checkout;
import io.quorate.lab.site.Lab;
import io.quorate.lab.site.Mishaps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A mixin that gives a command the lab it is about, wherever on the command line {@code --home} stood. */
@Command
public final class Home {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    /** The home that the user named, if any. */
    public Optional<Path> chosen() {
        return ((Root) command.root().userObject())
                .home()
                .or(() -> Optional.ofNullable(System.getenv("QUORATE_HOME"))
                        .filter(text -> !text.isEmpty())
                        .map(Path::of));
    }

    public Lab lab() throws IOException {
        return labAt(chosen().orElse(Path.of(".quorate")));
    }

    /** A bundle's script has no lab, and gives its orders to the host that it runs on. */
    Orders orders() throws IOException {
        Optional<Bundle> bundle = Bundle.current();
        return bundle.isPresent() ? new Orders.OnHost(bundle.get()) : new Orders.InLab(new Mishaps(lab()));
    }

    public static Lab labAt(Path home) throws IOException {
        // Canonical, because processes are recognised by the folder that they work in.
        return new Lab(new LabHome(home.toFile().getCanonicalFile().toPath()), Checkout.current());
    }
}
