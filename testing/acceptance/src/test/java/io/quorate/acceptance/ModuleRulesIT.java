package io.quorate.acceptance;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.graph.GraphBuilder;
import com.google.common.graph.Graphs;
import com.google.common.graph.MutableGraph;
import com.tngtech.archunit.ArchConfiguration;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.quorate.acceptance.harness.Checkout;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What each module may use, checked on the built classes and on each process's classpath. */
@Order(0)
class ModuleRulesIT {
    @BeforeAll
    static void lookAtOneModuleAtATime() {
        ArchConfiguration.get().setResolveMissingDependenciesFromClassPath(false);
    }

    @ParameterizedTest
    @CsvSource({
        "api, ''",
        "kernel, api",
        "sandbox, api",
        "jobs, api",
        "receipt, protocol.wire protocol.model protocol.evidence",
        "protocol, ''",
        "generator, ''",
        "store, protocol.wire protocol.model",
        "transport, protocol.wire protocol.model protocol.evidence",
        "exchange, kernel",
        "engine, api kernel sandbox store exchange protocol.wire protocol.model protocol.evidence",
        "coordinator, protocol store transport",
        "client, api jobs transport protocol.wire protocol.model protocol.evidence",
        "trial, api kernel sandbox",
        "hadoop, api",
        "sql, api",
        "cli, api trial hadoop.launch hadoop.streaming sql client transport protocol.wire protocol.model"
    })
    void aModuleUsesOnlyThoseBeneathIt(String module, String allowed) {
        List<String> prefixes = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(module + " " + allowed)
                .map(name -> "io.quorate." + name + ".")
                .toList();
        assertThat(typesUsedBy(module))
                .filteredOn(type ->
                        type.startsWith("io.quorate.") && prefixes.stream().noneMatch(type::startsWith))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"api", "jobs"})
    void aJobsAuthorNeedsOnlyTheJdk(String module) {
        assertThat(typesUsedBy(module))
                .allMatch(type ->
                        type.matches("(java|jdk\\.incubator\\.vector|com\\.sun\\.management|io\\.quorate)\\..*"));
    }

    /** A site shows a job's jar nothing else, and only the planner stays at the client. */
    @Test
    void aQuerysTasksNeedOnlyTheJdk() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.quorate.sql.planner")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("com..", "org..", "io.quorate.sql.planner")
                .check(classesOf("sql"));
    }

    /** These read what peers and clients send. */
    @ParameterizedTest
    @ValueSource(strings = {"receipt", "protocol", "transport", "coordinator", "store", "client"})
    void nothingFromAnotherPartyMeetsJavaDeserialisation(String module) {
        assertThat(typesUsedBy(module)).noneMatch(type -> type.matches(".*\\.(ObjectInput.*|XMLDecoder)"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"receipt", "protocol"})
    void theProtocolHasNoClockThreadRandomnessDiskOrSocket(String module) {
        assertThat(typesUsedBy(module))
                .allMatch(type -> type.matches("(java|io\\.quorate|com\\.google|org\\.bouncycastle)\\..*"))
                .filteredOn(type -> type.matches(
                        "java\\.(net|nio\\.file|nio\\.channels|sql|time|util\\.concurrent|util\\.logging)\\..*"
                                + "|java\\.io\\.(File|RandomAccess|Print).*"
                                + "|java\\..*\\.(Thread.*|Process.*|Runtime|Timer|Date|.*Random|UUID)"
                                + "|com\\.google\\.common\\.(util\\.concurrent\\..*|base\\.Stopwatch)"))
                .isEmpty();
        noClasses()
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(System.class, "getenv", String.class)
                .orShould()
                .callMethod(Math.class, "random")
                .check(classesOf(module));
    }

    /** Scripts name each Main, and jobs and hooks each their Context. Messages keep their names, since signatures cover them. */
    @Test
    void noTwoShippedClassesShareAName() {
        String shipped = "api kernel sandbox receipt protocol store transport engine"
                + " coordinator client trial cli jobs hadoop sql";
        assertThat(Splitter.on(' ')
                        .splitToStream(shipped)
                        .flatMap(module -> classesOf(module).stream())
                        .filter(type ->
                                type.isTopLevelClass() && !type.getPackageName().endsWith(".wire"))
                        .map(type -> type.getSimpleName())
                        .filter(name -> !name.matches("Main|Context|package-info")))
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    /** The coordinator holds the signing key, so neither Spark nor any code that loads jobs may be near it. */
    @ParameterizedTest
    @CsvSource({
        "coordinator, quorate-(faults|lab|api|kernel|engine|jobs).*|spark-.*|duckdb.*",
        "engine, quorate-(faults|lab|coordinator|protocol|transport|jobs).*",
        "cli, quorate-(faults|lab|coordinator|protocol|engine).*"
    })
    void aProductionClasspathHoldsNoFaultInjectionAndNoOtherProcess(String module, String forbidden) {
        assertThat(Checkout.target(module).resolve("lib").toFile().list())
                .isNotEmpty()
                .noneMatch(jar -> jar.matches(forbidden));
    }

    @Test
    void theProtocolsPackagesFormNoCircle() {
        slices().matching("io.quorate.protocol.(*)..").should().beFreeOfCycles().check(classesOf("protocol"));
    }

    @Test
    void custodysClassesFormNoCircle() {
        MutableGraph<String> uses = GraphBuilder.directed().build();
        for (JavaClass type :
                classesOf("protocol").getPackage("io.quorate.protocol.custody").getClasses()) {
            type.getDirectDependenciesFromSelf().stream()
                    .map(dependency -> outermost(dependency.getTargetClass()))
                    .filter(used -> !used.equals(outermost(type)))
                    .forEach(used -> uses.putEdge(outermost(type), used));
        }
        assertThat(uses.edges())
                .isNotEmpty()
                .noneMatch(use -> Graphs.reachableNodes(uses, use.target()).contains(use.source()));
    }

    private static String outermost(JavaClass type) {
        return type.getName().replaceFirst("\\$.*", "");
    }

    private static JavaClasses classesOf(String module) {
        JavaClasses classes =
                new ClassFileImporter().importPath(Checkout.target(module).resolve("classes"));
        assertThat(classes).isNotEmpty();
        return classes;
    }

    private static Set<String> typesUsedBy(String module) {
        return classesOf(module).stream()
                .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                .map(dependency -> dependency.getTargetClass().getBaseComponentType())
                .filter(type -> !type.isPrimitive())
                .map(type -> type.getName())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
