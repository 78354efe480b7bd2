package io.quorate.protocol.evidence;

import static io.quorate.protocol.evidence.Flaw.opened;
import static io.quorate.protocol.evidence.Flaw.require;

import com.google.common.collect.Comparators;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Close;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.protocol.wire.BindDataset;
import io.quorate.protocol.wire.CloseStatement;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Request;
import io.quorate.protocol.wire.SealedNight;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.SubmitJob;
import java.util.Comparator;
import java.util.List;

/** What the register asks of a bank's close, and of the datasets and jobs of a sealed night. */
final class NightRules {
    /** Every job on the night repeats them in its request. */
    private static final int MAX_MISSING_BANKS = 1_000;

    private NightRules() {}

    /**
     * Any n-f sites share a correct one with the 2f+1 of an acknowledgement. That site signs no close which passes over a seal
     * that it holds, and afterwards takes no further seal. So a close names every file that is ever acknowledged.
     */
    static void checkClose(SignatureVerifier verifier, Proposal proposal) throws Flaw {
        Signed request = proposal.getClose().getRequest();
        var unused = Evidence.openRequest(verifier, request, Request.KindCase.CLOSE_NIGHT);
        Close close = Close.read(request).orElseThrow(() -> new Flaw("the close is malformed"));
        require(proposal.getName().equals(close.name()), "the value belongs to the name %s", close.name());
        List<Signed> statements = proposal.getClose().getStatementsList();
        SiteStatements.requireDistinctSigners(statements);
        CloseStatement wanted = close.statement();
        for (Signed signed : statements) {
            CloseStatement statement = opened(
                    verifier.openFromSite(signed, CloseStatement.getDefaultInstance()),
                    "a statement is not a site's word on a close");
            require(statement.equals(wanted), "site %s vouches for another close", signed.getSigner());
        }
        Federation federation = verifier.federation();
        int needed = federation.size() - federation.faults();
        require(
                statements.size() >= needed,
                "%s site(s) vouch for the close, and it takes %s",
                statements.size(),
                needed);
    }

    static void checkRemoval(SignatureVerifier verifier, Proposal proposal) throws Flaw {
        String night = Evidence.openRequest(verifier, proposal.getNightRemoval(), Request.KindCase.REMOVE_NIGHT)
                .getRemoveNight()
                .getNight();
        require(Nights.isValid(night), "a night's name is %s", Nights.RULE);
        String name = Names.NIGHT_REMOVAL + night;
        require(proposal.getName().equals(name), "the value belongs to the name %s", name);
    }

    static void check(BindDataset dataset) throws Flaw {
        if (dataset.hasNight()) {
            SealedNight night = dataset.getNight();
            require(Nights.isValid(night.getName()), "a night's name is %s", Nights.RULE);
            require(
                    night.getWithoutBanksCount() <= MAX_MISSING_BANKS
                            && night.getWithoutBanksList().stream().allMatch(BankSeal::isBank)
                            && Comparators.isInStrictOrder(night.getWithoutBanksList(), Comparator.naturalOrder()),
                    "a night goes without at most %s banks, each named by its code, in order",
                    MAX_MISSING_BANKS);
        }
    }

    /** A receipt has the job's request, and not its dataset's. */
    static void checkMissingBanks(SubmitJob job, List<BindDataset> datasets) throws Flaw {
        require(
                job.getWithoutBanksList().equals(Nights.banksMissingFrom(datasets)),
                "the job must name just the banks that its input goes without");
    }
}
