package io.quorate.sql;

import java.util.List;

/**
 * A query as a graph of fragments. It knows nothing of rounds: see {@link ChainLayout}.
 *
 * @param fragments in order of number. The last gives the result
 */
public record QueryPlan(List<Fragment> fragments, ResultFormat format) {
    public Fragment fragment(int number) {
        return fragments.stream()
                .filter(each -> each.number() == number)
                .findFirst()
                .orElseThrow();
    }

    public Fragment result() {
        return fragments.get(fragments.size() - 1);
    }

    public List<Fragment> readersOf(Fragment writer) {
        return fragments.stream()
                .filter(each -> each.inputs().contains(writer.number()))
                .toList();
    }

    public String encode() {
        return Tree.of(Tree.list(fragments, Fragment::toTree), format).encode();
    }

    public static QueryPlan decode(String encoded) {
        Tree tree = Tree.decode(encoded);
        return new QueryPlan(tree.get(0).map(Fragment::from), ResultFormat.valueOf(tree.text(1)));
    }
}
