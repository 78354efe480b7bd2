package io.quorate.sql.planner;

import io.quorate.sql.JsonText;
import io.quorate.sql.RefusedQueryException;
import io.quorate.sql.SqlText;
import java.util.ArrayList;
import java.util.List;

/** Writes DuckDB's bound expressions as SQL again, over the symbols of an operator's input. All others are refused. */
record Expressions(List<Symbol> input) {
    static final String EQUAL = " = ";
    static final String NOT_DISTINCT = " IS NOT DISTINCT FROM ";

    static String comparison(String type) {
        return switch (type) {
            case "COMPARE_EQUAL" -> EQUAL;
            case "COMPARE_NOTEQUAL" -> " <> ";
            case "COMPARE_LESSTHAN" -> " < ";
            case "COMPARE_GREATERTHAN" -> " > ";
            case "COMPARE_LESSTHANOREQUALTO" -> " <= ";
            case "COMPARE_GREATERTHANOREQUALTO" -> " >= ";
            case "COMPARE_DISTINCT_FROM" -> " IS DISTINCT FROM ";
            case "COMPARE_NOT_DISTINCT_FROM" -> NOT_DISTINCT;
            default -> throw RefusedQueryException.unsupported("the comparison " + type);
        };
    }

    static String typeOf(PlanNode expression) {
        return switch (expression.text("expression_class")) {
            case "BOUND_CONSTANT" -> SqlTypes.nameOf(expression.get("value").get("type"));
            case "BOUND_COMPARISON", "BOUND_CONJUNCTION", "BOUND_BETWEEN" -> "BOOLEAN";
            default -> SqlTypes.nameOf(expression.get("return_type"));
        };
    }

    Scalar scalar(PlanNode expression) {
        return expression.type().equals("BOUND_REF")
                ? Scalar.of(reference(expression))
                : new Scalar(sql(expression), typeOf(expression));
    }

    List<Scalar> scalars(List<PlanNode> expressions) {
        return expressions.stream().map(this::scalar).toList();
    }

    List<Sql> each(List<PlanNode> expressions) {
        return expressions.stream().map(this::sql).toList();
    }

    Sql sql(PlanNode expression) {
        return switch (expression.text("expression_class")) {
            case "BOUND_REF" -> Sql.of(reference(expression));
            case "BOUND_CONSTANT" -> Sql.of(Literals.of(expression.get("value")));
            case "BOUND_CAST" -> cast(expression);
            case "BOUND_COMPARISON" ->
                Sql.of(
                        "(",
                        sql(expression.get("left")),
                        comparison(expression.type()),
                        sql(expression.get("right")),
                        ")");
            case "BOUND_CONJUNCTION" ->
                Sql.of(
                        "(",
                        Sql.join(
                                expression.type().equals("CONJUNCTION_AND") ? " AND " : " OR ",
                                each(terms(expression, expression.type()))),
                        ")");
            case "BOUND_BETWEEN" -> between(expression);
            case "BOUND_CASE" -> choice(expression);
            case "BOUND_FUNCTION" -> call(expression);
            case "BOUND_OPERATOR" -> operator(expression);
            default -> throw RefusedQueryException.unsupported("the expression " + expression.type());
        };
    }

    /** The plan names a column by its place. The type shows most cases in which the cutter has counted otherwise. */
    private Symbol reference(PlanNode reference) {
        Symbol symbol = input.get(reference.number("index"));
        if (SqlTypes.suitsColumn(symbol.type()) && !symbol.type().equals(typeOf(reference))) {
            throw new IllegalStateException(symbol + " is not what the plan expects: " + reference.json());
        }
        return symbol;
    }

    /** The operands of an AND or an OR. The optimiser nests them in pairs, deeper than DuckDB would parse again. */
    static List<PlanNode> terms(PlanNode condition, String conjunction) {
        List<PlanNode> terms = new ArrayList<>();
        if (condition.type().equals(conjunction)) {
            condition.children().forEach(child -> terms.addAll(terms(child, conjunction)));
        } else {
            terms.add(condition);
        }
        return terms;
    }

    private Sql cast(PlanNode cast) {
        String prefix = cast.is("try_cast") ? "TRY_" : "";
        String type = typeOf(cast);
        Scalar value = scalar(cast.get("child"));
        if (value.type().startsWith("VARCHAR") && type.startsWith(SqlTypes.ZONED)) {
            if (!type.equals(SqlTypes.ZONED)) {
                throw RefusedQueryException.unsupported("a cast of text to " + type, "cast each value by itself");
            }
            // DuckDB keeps the zone that one text names for the following ones, so each gets one in UTC before it.
            return Sql.of(
                    prefix, Sql.cast(Sql.of("['2000-01-01 00:00:00 Etc/UTC', ", value.sql(), "]"), type + "[]"), "[2]");
        }
        return Sql.of(prefix, Sql.cast(type.equals("VARCHAR") ? value.canonical() : value.sql(), type));
    }

    private Sql between(PlanNode between) {
        Sql value = sql(between.get("input"));
        return Sql.of(
                Sql.of("(", value, between.is("lower_inclusive") ? " >= " : " > ", sql(between.get("lower"))),
                Sql.of(" AND ", value, between.is("upper_inclusive") ? " <= " : " < ", sql(between.get("upper")), ")"));
    }

    private Sql choice(PlanNode choice) {
        List<Sql> branches = choice.list("case_checks").stream()
                .map(check -> Sql.of(" WHEN ", sql(check.get("when_expr")), " THEN ", sql(check.get("then_expr"))))
                .toList();
        return Sql.cast(
                Sql.of("CASE", Sql.join("", branches), " ELSE ", sql(choice.get("else_expr")), " END"), typeOf(choice));
    }

    private Sql call(PlanNode call) {
        String name = call.text("name");
        AllowedFunctions.requireScalar(name);
        requireAllArguments(call);
        // Functions such as concat print their arguments.
        List<Sql> arguments = scalars(call.children()).stream()
                .map(typeOf(call).equals("VARCHAR") ? Scalar::canonical : Scalar::sql)
                .toList();
        if (DecimalRemainders.isMarked(call)) {
            arguments = List.of(arguments.get(0), Sql.of("nullif(", arguments.get(1), ", 0)"));
        }
        Sql plain = Sql.of(SqlText.identifier(name), "(", Sql.list(arguments), ")");
        if (AllowedFunctions.OF_JSON.contains(name)) {
            return jsonAsWritten(call, plain, arguments);
        }
        // Bound again, decimal arithmetic widens its type again.
        return Sql.cast(plain, typeOf(call));
    }

    private static Sql jsonAsWritten(PlanNode call, Sql plain, List<Sql> arguments) {
        if (!typeOf(call).equals("VARCHAR")) {
            throw RefusedQueryException.unsupported("a JSON path to several values", "take each by its own path");
        }
        return new Sql(
                JsonText.asWritten(
                        plain.text(), arguments.get(0).text(), arguments.get(1).text()),
                plain.reads());
    }

    /** DuckDB moves some constant arguments out of the plan's expressions. */
    static void requireAllArguments(PlanNode call) {
        if (call.list("original_arguments").size() > call.children().size()) {
            throw RefusedQueryException.unsupported("the function " + call.text("name") + " with these arguments");
        }
    }

    private Sql operator(PlanNode operator) {
        List<Sql> operands = each(operator.children());
        Sql rest = Sql.list(operands.subList(1, operands.size()));
        return switch (operator.type()) {
            case "OPERATOR_NOT" -> Sql.of("(NOT ", operands.get(0), ")");
            case "OPERATOR_IS_NULL" -> Sql.of("(", operands.get(0), " IS NULL)");
            case "OPERATOR_IS_NOT_NULL" -> Sql.of("(", operands.get(0), " IS NOT NULL)");
            case "OPERATOR_COALESCE" -> Sql.of("coalesce(", Sql.list(operands), ")");
            case "COMPARE_IN" -> Sql.of("(", operands.get(0), " IN (", rest, "))");
            case "COMPARE_NOT_IN" -> Sql.of("(", operands.get(0), " NOT IN (", rest, "))");
            default -> throw RefusedQueryException.unsupported("the expression " + operator.type());
        };
    }
}
