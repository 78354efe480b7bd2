package io.quorate.runner;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.xml.xpath.XPathExpressionException;
import javax.xml.xpath.XPathFactory;
import javax.xml.xpath.XPathNodes;
import org.w3c.dom.Node;
import org.xml.sax.InputSource;

/** A built module that has tests, and the options of their JVMs. */
record TestModule(Path folder, List<String> options) {
    private static final String CLASSPATH = "target/test.classpath";

    /** Those with a source of tests that is wanted. The others need not be built. */
    static List<TestModule> find(Path root, Predicate<String> isWanted) throws IOException {
        List<TestModule> modules = new ArrayList<>();
        for (Node module : inPom(root, "//*[local-name()='module']")) {
            Path folder = root.resolve(module.getTextContent());
            Path sources = folder.resolve("src/test/java");
            if (!Files.exists(sources)) {
                continue;
            }
            try (Stream<Path> files = Files.walk(sources)) {
                if (files.map(file -> sources.relativize(file).toString().replace('/', '.'))
                        .filter(name -> name.endsWith(".java"))
                        .anyMatch(name ->
                                isWanted.test(module.getTextContent() + "/" + name.replaceFirst("\\.java$", "")))) {
                    modules.add(new TestModule(folder, optionsOf(root, folder)));
                }
            }
        }
        return modules;
    }

    /** What Surefire and Failsafe would pass: the pom's argLine and systemPropertyVariables. */
    private static List<String> optionsOf(Path root, Path folder) throws IOException {
        List<String> options = new ArrayList<>(List.of("-ea", "-Dquorate.root=" + root));
        for (Node line : inPom(folder, "//*[local-name()='argLine'][not(ancestor::*[local-name()='profile'])]")) {
            Pattern.compile("\"[^\"]*\"|\\S+")
                    .matcher(line.getTextContent())
                    .results()
                    .forEach(word -> options.add(word.group().replace("\"", "")));
        }
        for (Node property : inPom(folder, "//*[local-name()='systemPropertyVariables']/*")) {
            options.add("-D" + property.getNodeName() + "=" + property.getTextContent());
        }
        String version =
                inPom(root, "/*/*[local-name()='version']").iterator().next().getTextContent();
        options.replaceAll(option -> option.replace("${project.build.directory}", folder + "/target")
                .replace("${maven.multiModuleProjectDirectory}", root.toString())
                .replace("${project.version}", version));
        if (options.toString().contains("${")) {
            throw new IOException("the runner does not know a property in " + folder + "/pom.xml: " + options);
        }
        String libraries = Files.readString(folder.resolve(CLASSPATH)).trim();
        String own = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .filter(jar -> jar.endsWith("quorate-runner.jar") || jar.contains("junit-platform-launcher"))
                .collect(Collectors.joining(":"));
        options.addAll(
                List.of("-cp", folder + "/target/test-classes:" + folder + "/target/classes:" + libraries + ":" + own));
        return options;
    }

    private static XPathNodes inPom(Path folder, String expression) throws IOException {
        try {
            InputSource pom = new InputSource(folder.resolve("pom.xml").toUri().toString());
            return XPathFactory.newInstance().newXPath().evaluateExpression(expression, pom, XPathNodes.class);
        } catch (XPathExpressionException e) {
            throw new IOException(e);
        }
    }

    List<String> worker(String jdk, List<String> moreOptions, List<String> words) {
        return Stream.of(List.of(jdk + "/bin/java"), options, moreOptions, List.of(Worker.class.getName()), words)
                .flatMap(List::stream)
                .toList();
    }

    /** The names of the test methods, by their classes. */
    Map<String, List<String>> tests() {
        try {
            Path list = folder.resolve("target/tests.txt");
            List<String> command = worker(
                    System.getProperty("java.home"),
                    List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"),
                    List.of("list", list.toString()));
            Process process = new ProcessBuilder(command)
                    .directory(folder.toFile())
                    .redirectErrorStream(true)
                    .start();
            String printed = process.inputReader().lines().collect(Collectors.joining("\n"));
            if (process.onExit().join().exitValue() != 0 || Files.size(list) == 0) {
                throw new IOException("found no tests in " + folder + ": " + printed);
            }
            return Files.readAllLines(list).stream()
                    .map(line -> line.split(" ", 2))
                    .collect(Collectors.groupingBy(
                            words -> words[0],
                            TreeMap::new,
                            Collectors.mapping(words -> words[1], Collectors.toList())));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Deals the methods out in turn. */
    static List<List<String>> deal(List<String> methods, int parts) {
        return IntStream.range(0, Math.min(parts, methods.size()))
                .mapToObj(part -> IntStream.iterate(part, at -> at < methods.size(), at -> at + parts)
                        .mapToObj(methods::get)
                        .toList())
                .toList();
    }
}
