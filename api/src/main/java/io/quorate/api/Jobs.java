package io.quorate.api;

import java.lang.reflect.InvocationTargetException;
import java.util.Optional;

/** Finds a job by its class name, in the same way for the submitter and for every site. */
public final class Jobs {
    private Jobs() {}

    /** Runs the job's constructor and its {@link Job#plan}. The loader must share this API with the caller. */
    public static Plan plan(ClassLoader loader, String className, Parameters parameters) throws InvalidJobException {
        Optional<String> limit = parameters.find(RejectLimit.PARAMETER);
        Optional<Plan> judging = limit.flatMap(any -> planIfJudging(loader, className, parameters));
        if (judging.isEmpty()) {
            Plan plan = checkedPlan(loader, className, parameters);
            if (limit.isPresent() && plan.judgesFiles()) {
                throw new InvalidJobException(
                        className + " judges files, so its plan is not shown " + RejectLimit.PARAMETER
                                + " and must not need it. A reducer gets the limit from Context.rejectLimit");
            }
            return plan;
        }
        try {
            RejectLimit parsed = RejectLimit.parse(limit.get());
            return judging.get()
                    .withRounds(judging.get().rounds().stream()
                            .map(round -> round.rejectLimit().isPresent() ? round.judgingFiles(parsed) : round)
                            .toList());
        } catch (IllegalArgumentException e) {
            throw new InvalidJobException(className + ": " + e.getMessage(), e);
        }
    }

    /** A job that {@linkplain Round#judgingFiles judges files} is planned without the limit. To others it is an ordinary parameter. */
    private static Optional<Plan> planIfJudging(ClassLoader loader, String className, Parameters parameters) {
        try {
            return Optional.of(checkedPlan(loader, className, parameters.without(RejectLimit.PARAMETER)))
                    .filter(Plan::judgesFiles);
        } catch (InvalidJobException mayRequireIt) {
            return Optional.empty();
        }
    }

    private static Plan checkedPlan(ClassLoader loader, String className, Parameters parameters)
            throws InvalidJobException {
        Job job = instantiate(loader, className);
        Plan plan;
        try {
            plan = job.plan(parameters);
        } catch (IllegalArgumentException e) {
            throw new InvalidJobException(className + ": " + e.getMessage(), e);
        } catch (Exception | Error e) {
            throw new InvalidJobException(className + " failed to make its plan: " + e, e);
        }
        if (plan == null || plan.rounds().isEmpty()) {
            throw new InvalidJobException(className + " has no reduce round: add one with Plan.reduce");
        }
        if (plan.rounds().get(0).fanIn() > 0) {
            throw new InvalidJobException(className + ": the first round cannot be a gathering one");
        }
        if (plan.stripeKey().isPresent()) {
            checkStripes(className, plan);
        }
        return plan;
    }

    /** Refuses what would give another result in several stripes than in one. */
    private static void checkStripes(String className, Plan plan) throws InvalidJobException {
        for (int index = 0; index < plan.rounds().size(); index++) {
            Round round = plan.rounds().get(index);
            boolean isLast = index == plan.rounds().size() - 1;
            String place = className + " is striped, so round " + (index + 1);
            if ((isLast || round.sorted()) && !round.stripeKey().equals(StripeKey.ITSELF)) {
                throw new InvalidJobException(
                        place + " is cut by its own keys: start them with the stripe key, and leave out its stripedBy");
            }
            if (round.fixedPartitions().isPresent()
                    && (!isLast || round.fixedPartitions().getAsInt() > 1)) {
                throw new InvalidJobException(place + " cannot fix its partitions, since each stripe has its own");
            }
            boolean places = !round.sorted() && !round.partitioner().equals(Partitioner.HASH);
            if (places && !isLast && !(round.partitioner() instanceof Partitioner.Spreading)) {
                throw new InvalidJobException(place + " cannot keep keys together, since stripes may part them."
                        + " If its partitioner only spreads them, make it a Partitioner.Spreading");
            }
            if (places && isLast) {
                throw new InvalidJobException(place + " cannot place keys in parts, since each stripe has its own");
            }
        }
    }

    private static Job instantiate(ClassLoader loader, String className) throws InvalidJobException {
        try {
            Class<?> type = Class.forName(className, false, loader);
            if (!Job.class.isAssignableFrom(type)) {
                throw new InvalidJobException(className + " does not implement " + Job.class.getName());
            }
            return type.asSubclass(Job.class).getConstructor().newInstance();
        } catch (ClassNotFoundException e) {
            throw new InvalidJobException("the jar has no class " + className + "; give its name with its package", e);
        } catch (InvocationTargetException e) {
            throw new InvalidJobException("the constructor of " + className + " threw " + e.getCause(), e.getCause());
        } catch (ReflectiveOperationException e) {
            throw new InvalidJobException(
                    className + " must be a public, concrete class with a public constructor without arguments", e);
        } catch (Error e) {
            throw new InvalidJobException(className + " cannot be loaded: " + e, e);
        }
    }
}
