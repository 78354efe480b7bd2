package io.quorate.lab.data;

import io.quorate.client.Client;
import io.quorate.client.Holding;
import io.quorate.client.QuorateException;
import io.quorate.generator.Night;
import io.quorate.generator.NightKind;
import io.quorate.lab.LabException;
import io.quorate.lab.site.Lab;
import io.quorate.protocol.model.Names;
import java.io.IOException;
import java.time.Duration;

/** Makes up a night of payments, delivers it to every site, and binds it to a name. */
public record Generation(String name, NightKind kind, long sizeBytes, long seed) {

    /** What was bound, and the settlement job's result on it. */
    public static final class Generated {
        public final Holding holding;
        public final byte[] answer;

        Generated(Holding holding, byte[] answer) {
            this.holding = holding;
            this.answer = answer;
        }
    }

    public Generation {
        if (!Names.isValid(name)) {
            throw LabException.usage("'%s' cannot be a dataset's name: use %s", name, Names.RULE);
        }
    }

    /** Repeating it puts back whatever a site has lost. */
    public Generated run(Lab lab, Client client, Duration timeout) throws IOException, InterruptedException {
        Delivery delivery = new Delivery(lab.home(), lab.setups(lab.runningPlan()));
        byte[] answer = delivery.deliver(Night.of(kind, sizeBytes, seed), root());
        try {
            return new Generated(client.adopt(name, root(), timeout), answer);
        } catch (QuorateException e) {
            if (e.kind() == QuorateException.Kind.CONFLICT) {
                delivery.takeBack(root());
            }
            throw e;
        }
    }

    /** Another night under the same name must not overwrite the files that the name is bound to. */
    private String root() {
        return "generated/" + name + "/" + kind.label() + "-" + sizeBytes + "-" + seed;
    }
}
