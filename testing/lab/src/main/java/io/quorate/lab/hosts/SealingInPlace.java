package io.quorate.lab.hosts;

import com.google.common.util.concurrent.MoreExecutors;
import io.quorate.client.Client;
import io.quorate.client.DeliveryClient;
import io.quorate.client.sealing.BankFile;
import io.quorate.client.sealing.FileCheck;
import io.quorate.client.sealing.FrameCache;
import io.quorate.generator.Night;
import io.quorate.generator.NightFile;
import io.quorate.lab.LabException;
import io.quorate.lab.site.Parallel;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Signer;
import io.quorate.store.SealedParts;
import io.quorate.store.Store;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/**
 * Leaves in a site's store what a bank's delivery would, by the client's and the receiver's own code, but with no byte between
 * sites. Signatures depend only on key and text, so all sites come to the same seals.
 */
public final class SealingInPlace {
    private static final int BANKS_AT_ONCE = 4;

    private final FrameCache frames = new FrameCache(1);
    private final Bundle bundle;
    private final String night;
    private final FederationFile federation;

    public SealingInPlace(Bundle bundle, String night) {
        this.bundle = bundle;
        this.night = night;
        this.federation = FederationFile.read(bundle.federationFile());
        if (!federation.banks().containsAll(Night.banks())) {
            throw LabException.usage("a sealed night needs a bundle that was packed with --banks");
        }
    }

    /** Has every bank close the night, once the sites list all its files. A close is for good. */
    public void closeAll(Night made) throws IOException, InterruptedException {
        try (DeliveryClient house = DeliveryClient.open(bundle.home())) {
            int listed = house.deliveries(night).banks().values().stream()
                    .mapToInt(bank -> bank.files().size())
                    .sum();
            if (listed != made.files().size()) {
                throw LabException.failed(
                        "the sites list %d of the night's %d files; generate on every host",
                        listed, made.files().size());
            }
        }
        Parallel.forEach(Night.banks(), BANKS_AT_ONCE, bank -> {
            try (DeliveryClient client = DeliveryClient.open(bundle.homeOf(bank))) {
                client.closeNight(night, Set.of(), Client.FOREVER);
            }
        });
    }

    /** Returns the file's length, or 0 if the store has it whole. */
    long write(NightFile made, Store store, Path scratch) throws IOException, InterruptedException {
        Optional<BankSeal> held = store.seals().held(night, made.bank() + "/" + made.name());
        if (held.isPresent() && store.sealedParts().isWhole(held.get())) {
            return 0;
        }
        Path plain = Files.createDirectories(scratch).resolve(made.name());
        try {
            try (OutputStream out = Files.newOutputStream(plain)) {
                made.writeTo(out);
            }
            BankFile file = BankFile.open(plain, () -> scratch);
            FileCheck check = FileCheck.run(
                    file, made.bank(), FileCheck.PART_BYTES, MoreExecutors.newDirectExecutorService(), bytes -> {});
            Signer bank = Identity.load(bundle.homeOf(made.bank()).resolve(Identity.CLIENT_FOLDER))
                    .signer(federation.verifier());
            store(file, BankSeal.read(bank.sign(check.sealFor(night).build())).orElseThrow(), store);
            return file.lengthBytes();
        } finally {
            Files.deleteIfExists(plain);
        }
    }

    private void store(BankFile file, BankSeal seal, Store store) throws IOException {
        store.seals().admit(seal);
        for (int part = 0; part < seal.parts(); part++) {
            try (SealedParts.Intake intake = store.sealedParts().receive(seal, part)) {
                for (int done = 0; done < seal.lengthOfPart(part); done += BankSeal.FRAME_BYTES) {
                    intake.add(
                            frames.frameAt(file, seal.offsetOfPart(part) + done).toByteArray());
                }
                intake.finish();
            }
        }
        store.sealedParts().join(seal);
        store.seals().hold(seal);
    }
}
