package io.quorate.protocol.model;

import io.quorate.protocol.wire.BindDataset;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** The names that follow from a night's: in the register, in the stores and in a dataset. */
public final class Nights {
    public static final String RULE = "1 to 100 of A-Z a-z 0-9 . _ -, not starting with . or -";

    /** Every store shows a night's sealed files as a folder beneath this one. */
    public static final String ROOTS = "quorate-deliveries/";

    /** Before a bank's code, in the name of the folder that has its files. Settlement goes by this. */
    public static final String SEALED_BY = "sealed=";

    /** Leaves room for a bank's code in the name of a close. */
    private static final int MAX_CHARACTERS = 100;

    private Nights() {}

    public static boolean isValid(String night) {
        return Names.isValid(night) && night.length() <= MAX_CHARACTERS;
    }

    public static String rootOf(String night) {
        return ROOTS + night;
    }

    /** The reverse of {@link #rootOf}. */
    public static String ofRoot(String root) {
        return root.substring(ROOTS.length());
    }

    /** Whether this folder of a store is one of {@link #rootOf}'s, or lies in one. */
    public static boolean isRoot(String root) {
        return root.startsWith(ROOTS);
    }

    /** The register's name. */
    public static String closeOf(String night, String bank) {
        return Names.CLOSE + night + "." + bank;
    }

    /** The bank whose close has this name in the register. Empty for any other kind of name. */
    public static Optional<String> bankOfClose(String name) {
        return Optional.of(name.substring(name.lastIndexOf('.') + 1))
                .filter(bank -> name.startsWith(Names.CLOSE) && BankSeal.isBank(bank));
    }

    /** The banks that a job on these datasets goes without, in order. */
    public static List<String> banksMissingFrom(Collection<BindDataset> datasets) {
        return datasets.stream()
                .flatMap(dataset -> dataset.getNight().getWithoutBanksList().stream())
                .distinct()
                .sorted()
                .toList();
    }
}
