package io.quorate.sql.planner;

import static io.quorate.sql.SqlText.literal;

import io.quorate.sql.ChainLayout;
import io.quorate.sql.DuckDb;
import io.quorate.sql.Fragment;
import io.quorate.sql.QueryPlan;
import io.quorate.sql.QueryTable;
import io.quorate.sql.RefusedQueryException;
import io.quorate.sql.ResultFormat;
import io.quorate.sql.SqlText;
import io.quorate.sql.TableColumn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans queries at the client, without any of their data: for DuckDB, each table is an empty Parquet file with the table's
 * columns and its number of rows. The same query and schemas always give the same plan. Not thread-safe.
 *
 * <p>Every method throws {@link RefusedQueryException} for what cannot be run.
 */
public final class QueryPlanner implements AutoCloseable {
    /** One task deals with so many rows in less time than a further exchange takes. */
    public static final double FEW_ROWS = 200_000;

    private static final long MEMORY_BYTES = 512 << 20;

    /** Planning recurses over expressions, which DuckDB lets nest a thousand deep. */
    private static final long STACK_BYTES = 128 << 20;

    /**
     * The others would draw conclusions from the empty files, or make operators that the cutter does not know. Besides,
     * {@code deliminator} gives wrong rows, and after {@code unused_columns} a plan cannot be shown: see journal/sql.md.
     */
    private static final String OPTIMIZERS = "'expression_rewriter', 'filter_pullup', 'filter_pushdown',"
            + " 'cte_filter_pusher', 'cte_inlining', 'join_order', 'common_aggregate'";

    private final Path folder;
    private final DuckDb db;
    private final int maxRounds;
    private final double fewRows;
    private final String disabledOptimizers;

    /** A planner for jobs of up to so many rounds, which gives up to {@code fewRows} to a single task. */
    public QueryPlanner(int maxRounds, double fewRows) throws IOException {
        this.maxRounds = maxRounds;
        this.fewRows = fewRows;
        this.folder = Files.createTempDirectory("quorate-sql").toRealPath();
        this.db = new DuckDb(folder, MEMORY_BYTES, () -> {});
        this.disabledOptimizers = ask(() -> db.value(
                "SELECT string_agg(name, ',') FROM duckdb_optimizers() WHERE name NOT IN (" + OPTIMIZERS + ")"));
        execute("SET allowed_configs = ['disabled_optimizers']; SET lock_configuration = true");
        disable(disabledOptimizers);
    }

    private void disable(String optimizers) {
        execute("SET disabled_optimizers = " + literal(optimizers));
    }

    /** Checks what can be checked without schemas, and returns those of the given tables that the query reads. */
    public SortedSet<String> tablesOf(String query, Collection<String> given) {
        if (query.indexOf(0) >= 0) {
            throw new RefusedQueryException("the query holds a NUL character; save it as UTF-8");
        }
        return onDeepStack(() -> StatementCheck.tablesOf(syntaxOf(query), given));
    }

    private static <T> T onDeepStack(Supplier<T> work) {
        try {
            return CompletableFuture.supplyAsync(work, task -> new Thread(null, task, "planner", STACK_BYTES).start())
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : e;
        }
    }

    private PlanNode syntaxOf(String query) {
        return PlanNode.parseStatements(ask(() -> db.value("SELECT json_serialize_sql(" + literal(query) + ")")));
    }

    /** Reads a list such as {@code currency VARCHAR, rate DECIMAL(18,6)}. */
    public List<TableColumn> parseColumns(String definitions) {
        String struct = SqlText.cast("NULL", "STRUCT(" + definitions + ")");
        var unused = tablesOf("SELECT " + struct, List.of());
        List<TableColumn> columns = ask(() -> db.describe("SELECT unnest(" + struct + ")"));
        columns.forEach(column -> new Symbol(0, column.type(), "the column " + column.name()).requireReadable());
        return columns.stream()
                .map(column -> new TableColumn(column.name(), SqlTypes.stored(column.type())))
                .toList();
    }

    public QueryPlan plan(String query, List<QueryTable> tables, ResultFormat format) {
        return onDeepStack(() -> cut(query, tables, format));
    }

    private QueryPlan cut(String query, List<QueryTable> tables, ResultFormat format) {
        Set<String> read = tablesOf(query, tables.stream().map(QueryTable::name).toList());
        Map<String, QueryTable> tablesByFile = new LinkedHashMap<>();
        for (QueryTable table : tables) {
            if (read.contains(table.name())) {
                Path file = db.file("table" + tablesByFile.size() + ".parquet");
                createStandIn(table, file);
                tablesByFile.put(file.toString(), table);
            }
        }
        PlanNode bound = checkedPlan(query, tablesByFile.values());
        tablesByFile.values().stream()
                .filter(table -> table.schema().headerInDoubt())
                .forEach(table -> StatementCheck.requireKnownHeader(syntaxOf(query), table));
        requireNoClock(query);
        PlanNode root =
                new FoldedConstants(db, bound).plan(disabled -> optimisedPlan(query, disabledOptimizers + disabled));
        DecimalRemainders.mark(root, query, this::syntaxOf, text -> logicalPlan(text, false));
        List<String> names = TableColumn.names(ask(() -> db.describe(query)));
        // Only a finished plan shows which columns are read, and so break ties.
        FragmentGraph draft = new FragmentGraph(fewRows);
        List<Fragment.TableScan> scans =
                draft
                        .finish(new PlanCutter(draft, tablesByFile, List.of()).cut(root), names, format)
                        .fragments()
                        .stream()
                        .flatMap(fragment -> fragment.scan().stream())
                        .toList();
        // Giving more to single tasks saves exchanges, and so rounds.
        for (double few = fewRows; ; few = Math.max(1, few) * 4) {
            FragmentGraph graph = new FragmentGraph(few);
            QueryPlan plan = graph.finish(new PlanCutter(graph, tablesByFile, scans).cut(root), names, format);
            root.requireAllRead();
            boolean isLastTry = few > (double) Long.MAX_VALUE;
            if (isLastTry && new ChainLayout(plan).lastRound() > maxRounds) {
                plan = SingleTaskRounds.merge(plan);
            }
            int rounds = new ChainLayout(plan).lastRound();
            if (rounds <= maxRounds) {
                plan.fragments().forEach(this::checkBinds);
                return plan;
            }
            if (isLastTry) {
                throw new RefusedQueryException("the query needs " + rounds + " rounds, and a job may have " + maxRounds
                        + "; divide it into two");
            }
        }
    }

    private void createStandIn(QueryTable table, Path file) {
        execute("COPY (" + Fragment.noRows(table.schema().columns()) + ") TO " + literal(file));
        execute("CREATE OR REPLACE VIEW " + SqlText.identifier(table.name()) + " AS FROM read_parquet(" + literal(file)
                + ", hive_partitioning = false, explicit_cardinality = "
                + Math.max(1, table.schema().rows()) + ")");
    }

    /** The plan as it is bound. Its functions are checked, since the optimiser turns {@code current_date} into a constant. */
    private PlanNode checkedPlan(String query, Collection<QueryTable> tables) {
        PlanNode bound;
        try {
            bound = logicalPlan(query, false);
        } catch (RefusedQueryException e) {
            throw new RefusedQueryException(e.getMessage().strip()
                    + tables.stream()
                            .map(table -> "\ntable " + table.describe()
                                    + adviceOn(table.schema().unclear()))
                            .collect(Collectors.joining()));
        }
        bound.walk(node -> {
            if (node.text("expression_class").equals("BOUND_FUNCTION")) {
                AllowedFunctions.requireScalar(node.text("name"));
            }
        });
        return bound;
    }

    /**
     * Where the binder wants a constant, as after LIMIT, no plan shows that a keyword read the clock. So each such function
     * is hidden in turn by a macro that needs an argument, and the query must still bind.
     */
    private void requireNoClock(String query) {
        for (String function : AllowedFunctions.BEHIND_CLOCK_KEYWORDS) {
            execute("CREATE MACRO " + SqlText.identifier(function) + "(needed) AS NULL");
            try {
                var unused = db.describe(query);
            } catch (SQLException e) {
                throw AllowedFunctions.refusal(function);
            } finally {
                execute("DROP MACRO " + SqlText.identifier(function));
            }
        }
    }

    /** DuckDB cannot show a plan in which it has inlined a WITH whose filter has a correlated subquery. */
    private PlanNode optimisedPlan(String query, String disabled) {
        try {
            disable(disabled);
            return logicalPlan(query, true);
        } catch (RefusedQueryException e) {
            disable(disabled + ",cte_inlining");
            return logicalPlan(query, true);
        } finally {
            disable(disabledOptimizers);
        }
    }

    private static String adviceOn(List<String> unclear) {
        return unclear.isEmpty()
                ? ""
                : "; the values of " + String.join(", ", unclear) + " show no clear type, so declare it with --columns";
    }

    private PlanNode logicalPlan(String query, boolean optimised) {
        String json = ask(
                () -> db.value("SELECT json_serialize_plan(" + literal(query) + ", optimize := " + optimised + ")"));
        return PlanNode.parse(json).list("plans").get(0);
    }

    /** A fragment that DuckDB would not take, or would give other types, must show before the job's ID is bound. */
    private void checkBinds(Fragment fragment) {
        fragment.scan().ifPresent(scan -> {
            List<TableColumn> all = scan.table().schema().columns();
            List<TableColumn> fields = scan.columns().stream()
                    .map(place -> new TableColumn(
                            Fragment.splitColumn(place), all.get(place).type()))
                    .toList();
            createEmptyView(
                    Fragment.SPLIT_VIEW, Relation.concat(fields, List.of(new TableColumn("present", "BOOLEAN"))));
        });
        List<TableColumn> bound;
        try {
            bound = db.describe(fragment.sql());
        } catch (SQLException e) {
            throw RefusedQueryException.unsupported(
                    "this form of query",
                    "DuckDB says of a part of it: "
                            + e.getMessage().lines().findFirst().orElse(""));
        }
        List<String> types = bound.stream()
                .skip(fragment.routing().namesPartition() ? 1 : 0)
                .map(TableColumn::type)
                .toList();
        if (!types.equals(fragment.columns().stream().map(TableColumn::type).toList())) {
            throw new IllegalStateException("a fragment gives " + types + " for " + fragment.columns());
        }
        if (fragment.routing() != Fragment.Routing.RESULT) {
            createEmptyView(Fragment.outputView(fragment.number()), fragment.columns());
        }
    }

    private void createEmptyView(String name, List<TableColumn> columns) {
        execute("CREATE OR REPLACE VIEW " + name + " AS " + Fragment.noRows(columns));
    }

    @FunctionalInterface
    private interface DatabaseCall<T> {
        T get() throws SQLException;
    }

    private void execute(String sql) {
        var unused = ask(() -> db.rows(sql));
    }

    private static <T> T ask(DatabaseCall<T> call) {
        try {
            return call.get();
        } catch (SQLException e) {
            throw new RefusedQueryException(e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        db.close();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
        Files.delete(folder);
    }
}
