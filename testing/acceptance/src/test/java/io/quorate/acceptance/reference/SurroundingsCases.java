package io.quorate.acceptance.reference;

import static io.quorate.acceptance.reference.ReferenceCase.Form.DRIVER;

import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What a driver, a first task and later tasks can observe of their JVMs and working directories. */
final class SurroundingsCases {
    private static final String OF_DRIVER = """
            driver sees
            system loader has the job: false
            resources: [library]
            """;

    private static final String OF_EVERY_TASK = """
            system loader has the job: true
            class loaders: 1
            resources: [cached file, library]
            JDBC driver: 7
            thread: main
            working directory: [eur.csv, job.jar, job.xml, library.jar, origin.txt, plug-in.jar, rate.sh, tmp]
            job.jar: [job.jar]
            job.xml: 7
            temporary folder: tmp
            cached file is a link: true
            its target: rates.csv
            its mode: r-x------
            cached script: 7
            earlier tasks: 0
            their property: null
            their security property: null
            their time zone: false
            their locale: false
            their default resource: null""";

    private SurroundingsCases() {}

    static Stream<ReferenceCase> all() {
        String ofTasks = Stream.of("reduce", "first map", "later map")
                .map(task -> task + " sees\n" + OF_EVERY_TASK)
                .collect(Collectors.joining("\n"));
        return Stream.of(DRIVER.of("surroundings", "Surroundings", OF_DRIVER + ofTasks));
    }
}
