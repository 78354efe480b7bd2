package io.quorate.sql.planner;

import com.google.gson.JsonElement;
import com.google.gson.JsonParser;
import io.quorate.sql.RefusedQueryException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** A part of the JSON in which DuckDB shows a statement or a plan. It leaves out fields that have no value. */
record PlanNode(JsonElement json) {
    /** Throws DuckDB's complaint, if the document is one. */
    static PlanNode parse(String document) {
        PlanNode root = new PlanNode(JsonParser.parseString(document));
        if (root.is("error")) {
            throw new RefusedQueryException(root.text("error_message"));
        }
        return root;
    }

    Optional<PlanNode> find(String field) {
        return Optional.ofNullable(json.getAsJsonObject().get(field))
                .filter(value -> !value.isJsonNull())
                .map(PlanNode::new);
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
        return json.getAsJsonArray().asList().stream().map(PlanNode::new).toList();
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
            json.getAsJsonObject().asMap().values().forEach(value -> new PlanNode(value).walk(visitor));
        } else if (json.isJsonArray()) {
            items().forEach(item -> item.walk(visitor));
        }
    }

    /** Refuses a node with a field whose meaning the cutter would drop. */
    void refuseAny(String... fields) {
        for (String field : fields) {
            if (find(field)
                    .filter(value -> !value.json.isJsonArray() || !value.items().isEmpty())
                    .isPresent()) {
                throw RefusedQueryException.unsupported(type() + " with " + field);
            }
        }
    }
}
