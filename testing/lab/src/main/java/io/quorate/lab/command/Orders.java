package io.quorate.lab.command;

import io.quorate.faults.control.Fault;
import io.quorate.lab.LabException;
import io.quorate.lab.hosts.Bundle;
import io.quorate.lab.hosts.HostSetup;
import io.quorate.lab.site.Mishaps;
import io.quorate.lab.site.Target;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Function;

/** Where an order to misbehave is left. */
interface Orders {

    /** The fault is made for one machine, or for all that read the order. */
    void toMachines(String target, Function<Optional<String>, Fault> faultAt) throws IOException;

    void toSite(String target, Fault.Lie lie) throws IOException;

    record InLab(Mishaps mishaps) implements Orders {
        @Override
        public void toMachines(String text, Function<Optional<String>, Fault> faultAt) throws IOException {
            Target target = mishaps.target(text);
            if (target.part() != Target.Part.SITE && target.part() != Target.Part.MACHINE) {
                throw LabException.usage("this fault strikes a site or a machine, not '%s'", text);
            }
            mishaps.site(target.site().name()).faults().order(faultAt.apply(target.machine()));
        }

        @Override
        public void toSite(String site, Fault.Lie lie) throws IOException {
            lie.peers().forEach(mishaps::site);
            mishaps.site(site).faults().order(lie);
        }
    }

    /** Only the processes of the host that the command runs on read the order. */
    record OnHost(Bundle bundle) implements Orders {
        @Override
        public void toMachines(String host, Function<Optional<String>, Fault> faultAt) throws IOException {
            obedient(host).faults().order(faultAt.apply(Optional.empty()));
        }

        @Override
        public void toSite(String host, Fault.Lie lie) throws IOException {
            obedient(host).faults().order(lie);
        }

        private HostSetup obedient(String host) throws IOException {
            HostSetup setup = bundle.setup(host);
            if (!setup.plan().injectsFaults()) {
                throw LabException.usage("this bundle obeys no orders; pack it with --inject-faults");
            }
            return setup;
        }
    }
}
