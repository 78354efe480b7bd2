package io.quorate.sql;

import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The form in which plans and schemas travel: canonical S-expressions, such as {@code (2:id6:BIGINT)}. A text follows its
 * length in chars, so nothing needs escaping and equal values give equal bytes. A job's jar has no JSON library.
 */
record Tree(Optional<String> atom, List<Tree> children) {
    /** Each item is a tree, or stands for its text. */
    static Tree of(Object... items) {
        return list(List.of(items), item -> item);
    }

    static <T> Tree list(Collection<T> items, Function<T, Object> convert) {
        return new Tree(
                Optional.empty(),
                items.stream()
                        .map(convert)
                        .map(item ->
                                item instanceof Tree tree ? tree : new Tree(Optional.of(item.toString()), List.of()))
                        .toList());
    }

    Tree get(int index) {
        return children.get(index);
    }

    String text(int index) {
        return get(index).atom.orElseThrow();
    }

    <T> List<T> map(Function<Tree, T> convert) {
        return children.stream().map(convert).toList();
    }

    List<Integer> numbers() {
        return map(number -> Integer.parseInt(number.atom.orElseThrow()));
    }

    String encode() {
        return atom.map(text -> text.length() + ":" + text)
                .orElseGet(() -> "(" + String.join("", map(Tree::encode)) + ")");
    }

    static Tree decode(String encoded) {
        return read(CharBuffer.wrap(encoded));
    }

    private static Tree read(CharBuffer rest) {
        char next = rest.get();
        if (next == '(') {
            List<Tree> children = new ArrayList<>();
            while (rest.charAt(0) != ')') {
                children.add(read(rest));
            }
            rest.get();
            return new Tree(Optional.empty(), children);
        }
        int length = 0;
        for (; next != ':'; next = rest.get()) {
            length = length * 10 + Character.digit(next, 10);
        }
        String text = rest.subSequence(0, length).toString();
        rest.position(rest.position() + length);
        return new Tree(Optional.of(text), List.of());
    }
}
