package io.quorate.sql.planner;

import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import com.google.gson.stream.JsonReader;
import io.quorate.sql.RefusedQueryException;
import java.io.StringReader;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A part of the JSON in which DuckDB shows a statement or a plan.
 *
 * @param read the values of the whole document that have been asked for
 */
record PlanNode(JsonElement json, Set<JsonElement> read) {
    /** Fields that change no row, or only repeat what others say. */
    private static final Set<String> INCIDENTAL = AllowedFunctions.words("""
            alias query_location type name expression_class return_type returned_types names types arguments
            original_arguments catalog_name schema_name has_serialize is_operator function_data parquet_options
            table_index group_index aggregate_index groupings_index window_index mark_index mark_types chunk_types
            bound_columns bindings ctename materialize column_count allow_out_of_order distinct_type distinct_validity
            child_filter ordinality_idx total_files filtered_files constant_integer constant_percentage has_index index_type""");

    /** One of DuckDB's types of error. */
    private static final String NOT_IMPLEMENTED = "not implemented";

    /** Throws DuckDB's complaint, if the document is one. */
    static PlanNode parse(String document) {
        PlanNode root = new PlanNode(readJson(document), Collections.newSetFromMap(new IdentityHashMap<>()));
        if (root.is("error")) {
            throw new RefusedQueryException(root.text("error_message"));
        }
        return root;
    }

    /** As {@link #parse}, for a syntax tree, which DuckDB can show only of a SELECT. */
    static PlanNode parseStatements(String document) {
        JsonElement failure = readJson(document).getAsJsonObject().get("error_type");
        if (failure != null && failure.getAsString().equals(NOT_IMPLEMENTED)) {
            throw RefusedQueryException.unsupported(
                    "a statement other than SELECT, or a PIVOT without IN", "give one SELECT");
        }
        return parse(document);
    }

    /** DuckDB and {@link StatementCheck} have limited the depth already. */
    private static JsonElement readJson(String document) {
        JsonReader reader = new JsonReader(new StringReader(document));
        reader.setNestingLimit(Integer.MAX_VALUE);
        return JsonParser.parseReader(reader);
    }

    Optional<PlanNode> find(String field) {
        Optional<JsonElement> found =
                Optional.ofNullable(json.getAsJsonObject().get(field)).filter(value -> !value.isJsonNull());
        found.ifPresent(read::add);
        return found.map(this::part);
    }

    private PlanNode part(JsonElement value) {
        return new PlanNode(value, read);
    }

    PlanNode get(String field) {
        return find(field)
                .orElseThrow(() -> new IllegalStateException("DuckDB's plan has no " + field + " in " + json));
    }

    /** Empty if the field is missing, or is no plain value. */
    String text(String field) {
        return find(field)
                .filter(value -> value.json.isJsonPrimitive())
                .map(value -> value.json.getAsString())
                .orElse("");
    }

    boolean is(String field) {
        return text(field).equals("true");
    }

    int number(String field) {
        return Integer.parseInt(text(field));
    }

    List<PlanNode> list(String field) {
        return find(field).map(PlanNode::items).orElse(List.of());
    }

    List<PlanNode> items() {
        return json.getAsJsonArray().asList().stream().map(this::part).toList();
    }

    List<Integer> numbers() {
        return items().stream().map(item -> item.json.getAsInt()).toList();
    }

    String type() {
        return text("type");
    }

    List<PlanNode> children() {
        return list("children");
    }

    /** Visits every object from here down. */
    void walk(Consumer<PlanNode> visitor) {
        if (json.isJsonObject()) {
            visitor.accept(this);
            json.getAsJsonObject().asMap().values().forEach(value -> part(value).walk(visitor));
        } else if (json.isJsonArray()) {
            items().forEach(item -> item.walk(visitor));
        }
    }

    /** Refuses a plan that says something which the cutter has not looked at, and so would drop. */
    void requireAllRead() {
        if (json.isJsonArray()) {
            items().forEach(PlanNode::requireAllRead);
        } else if (json.isJsonObject()) {
            json.getAsJsonObject().asMap().forEach((field, value) -> {
                if (read.contains(value)) {
                    part(value).requireAllRead();
                } else if (!INCIDENTAL.contains(field)
                        && !List.of("null", "false", "[]", "\"\"").contains(value.toString())) {
                    throw RefusedQueryException.unsupported((type() + " with " + field).strip());
                }
            });
        }
    }
}
