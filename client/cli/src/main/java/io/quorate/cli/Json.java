package io.quorate.cli;

import com.google.gson.JsonArray;
import com.google.gson.JsonElement;
import com.google.gson.JsonNull;
import com.google.gson.JsonObject;
import com.google.gson.JsonPrimitive;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;

/** Builds JSON from plain values, without the reflection that would slow every start. */
final class Json {
    private Json() {}

    static JsonObject object(Object... namesAndValues) {
        JsonObject object = new JsonObject();
        for (int index = 0; index < namesAndValues.length; index += 2) {
            object.add((String) namesAndValues[index], of(namesAndValues[index + 1]));
        }
        return object;
    }

    /** An empty Optional becomes null. */
    static JsonElement of(Object value) {
        if (value instanceof JsonElement element) {
            return element;
        }
        if (value instanceof Optional<?> optional) {
            return optional.map(Json::of).orElse(JsonNull.INSTANCE);
        }
        if (value instanceof Collection<?> items) {
            JsonArray array = new JsonArray();
            items.forEach(item -> array.add(of(item)));
            return array;
        }
        if (value instanceof Map<?, ?> entries) {
            JsonObject object = new JsonObject();
            entries.forEach((name, item) -> object.add(name.toString(), of(item)));
            return object;
        }
        if (value instanceof Number number) {
            return new JsonPrimitive(number);
        }
        return value instanceof Boolean truth ? new JsonPrimitive(truth) : new JsonPrimitive(value.toString());
    }
}
