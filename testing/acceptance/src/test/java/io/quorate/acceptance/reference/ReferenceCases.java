package io.quorate.acceptance.reference;

import static io.quorate.acceptance.reference.ReferenceCase.Form.DRIVER;
import static io.quorate.acceptance.reference.ReferenceCase.Form.JAVA;
import static io.quorate.acceptance.reference.ReferenceCase.Form.MAPPER;
import static io.quorate.acceptance.reference.ReferenceCase.Form.STREAMING;

import io.quorate.acceptance.reference.ReferenceCase.Room;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The jobs that are compared. A task answers 7 if it got what it looked for, and 1 if it went on without it; it never
 * fails by itself. A command has the word {@code euro} in {@code $name}. A driver adds 700 that are due to 600 that are
 * late or owed, and subtracts a file that its rule takes for a debit. No two cases write to the same file.
 */
public final class ReferenceCases {
    private static final String NETWORK = "network|socket|service";
    private static final String WRITE = "writ|read-only";
    private static final String SPACE = "space|scratch|room";
    private static final String ASK = "python3 /srv/site/ask.py ";
    private static final String QUERY = "python3 -c 'import sqlite3, sys; print(*sqlite3.connect(sys.argv[1])"
            + ".execute(\"select rate from rates\").fetchone())' 2> /dev/null ";
    private static final String SEND = "python3 -c 'import socket as s, sys;"
            + " s.socket(s.AF_UNIX, s.SOCK_DGRAM).sendto(bytes(1), sys.argv[1])' ";
    private static final String LOCK_A_BYTE = "python3 -c 'import fcntl as f, os, sys;"
            + " f.lockf(os.open(sys.argv[1], os.O_RDWR), f.LOCK_EX | f.LOCK_NB, 1, 5)' ";

    private ReferenceCases() {}

    public static List<ReferenceCase> all() {
        return Stream.of(
                        optionalParts(),
                        paths(),
                        DriverFileCases.all(),
                        SurroundingsCases.all(),
                        ordinaryJobs(),
                        services(),
                        unshippedFiles(),
                        hadoopFiles(),
                        temporaryFolders(),
                        names(),
                        refusedWrites(),
                        fullDisks())
                .flatMap(Function.identity())
                .toList();
    }

    private static Stream<ReferenceCase> ordinaryJobs() {
        return Stream.of(
                        both(STREAMING.of("plain", "echo 7", 7)),
                        both(STREAMING.of("site-log", "sh /srv/site/audited || echo 1", 7)),
                        both(STREAMING.of("sqlite", QUERY + "/srv/site/db/rates.db || echo 1", 7)),
                        Stream.of(
                                STREAMING.of("sqlite-wal", QUERY + "/srv/site/db/logged.db || echo 1", 7),
                                STREAMING.of("sqlite-in-use", QUERY + "/tmp/site/open.db || echo 1", 7),
                                STREAMING.of("site-file", "cat /srv/site/rate", 7),
                                STREAMING.of("optional-file", "if [ -f $name ]; then echo 7; else echo 1; fi", 1),
                                STREAMING.of("own-listing", "echo > own; ls | grep -c '^own$'", 1),
                                STREAMING.of("own-glob", "echo 7 > a.own; cat *.own", 7),
                                STREAMING.of("own-temporary", "f=$(mktemp -p /tmp); echo 7 > $f; cat $f; rm $f", 7),
                                STREAMING.of("node", "node rate.js", 7),
                                MAPPER.of("cached", "hadoop:CACHED_BY_LINK", 7),
                                MAPPER.of("cached-uri", "hadoop:CACHED_BY_URI", 7),
                                MAPPER.of("optional-file", "jdk:OPTIONAL_FILE", 1),
                                MAPPER.of("optional-include", "hadoop:OPTIONAL_INCLUDE", 7),
                                MAPPER.of("temporary", "hadoop:TEMPORARY_FILE", 7),
                                MAPPER.of("temporary-in-tmp", "hadoop:TEMPORARY_FILE_IN_TMP", 7),
                                MAPPER.of("temporary-local", "hadoop:LOCAL_TEMPORARY_FILE", 7),
                                MAPPER.of("temporary-relative", "hadoop:RELATIVE_TEMPORARY_FILE", 7)))
                .flatMap(Function.identity());
    }

    private static Stream<ReferenceCase> optionalParts() {
        String mixed = "Ledger inputs=$DATASETS/night/due optional=night/late look=";
        return Stream.concat(
                Stream.of(
                        DRIVER.of(
                                "part-qualified",
                                "Ledger inputs=$DATASETS/night/due optional=$DATASETS/night/late look=EXISTS",
                                1300),
                        DRIVER.of("part-absent", "Ledger inputs=due optional=absent look=EXISTS", 700)),
                Stream.of(
                                DRIVER.of("part-bare", "Ledger inputs=night/due optional=night/late look=EXISTS", 1300),
                                DRIVER.of("part-mixed", mixed + "EXISTS", 1300),
                                DRIVER.of("part-glob", mixed + "GLOB", 1300),
                                DRIVER.of("part-listing", mixed + "LISTING", 1300),
                                DRIVER.of("part-context", mixed + "FILE_CONTEXT", 1300),
                                DRIVER.of("part-java-io", mixed + "JAVA_IO", 700))
                        .map(each -> each.orFails("night")));
    }

    private static Stream<ReferenceCase> paths() {
        String both = "Ledger inputs=due,owed ";
        String absolute = "Ledger inputs=$PWD/due,$PWD/owed ";
        return Stream.of(
                DRIVER.of("path-qualified", both + "rule=QUALIFIED", 100),
                DRIVER.of("path-of-driver", both + "debits=owed", 100),
                DRIVER.of("path-of-driver-dataset", "Ledger inputs=books/due,books/owed debits=books/owed", 100),
                DRIVER.of("path-of-driver-disk", both + "sign=file:$PWD/owed/", 1300),
                DRIVER.of("path-glob", "Ledger 'inputs={due,owed}/*.csv' rule=GLOB", 100),
                DRIVER.of("path-working-directory", both + "rule=WORKING_DIRECTORY", 100),
                DRIVER.of("path-working-text", both + "rule=WORKING_DIRECTORY_AS_TEXT", 100)
                        .orFails("working"),
                DRIVER.of("path-scheme", both + "rule=FILE_SCHEME", 1300).orFails("file:"),
                DRIVER.of("path-user-dir", both + "rule=USER_DIR", 1300).orFails("user.dir"),
                DRIVER.of("path-dots", both + "rule=FILE_WITH_DOTS", 1300).orFails("path"),
                DRIVER.of("path-dots-qualified", both + "rule=QUALIFIED_WITH_DOTS", 100)
                        .orFails("path"),
                DRIVER.of("path-java-io", both + "rule=ABSOLUTE_FILE", 1300)
                        .butKeeps(100)
                        .orFails("path"),
                DRIVER.of("path-computed", both + "plug-in=Qualifying", 100).orFails("path"),
                DRIVER.of("path-computed-absolute", absolute + "plug-in=Qualifying", 100)
                        .orFails("path"),
                DRIVER.of("path-of-dataset", "Ledger inputs=books/due,books/owed rule=QUALIFIED_IN_BOOKS", 100)
                        .orFails("path|books"),
                DRIVER.of("split-text", "Ledger inputs=due stage=staged/owed sign=/owed/", -700)
                        .orFails("path"),
                DRIVER.of("split-text-folder", both + "sign=$PWD/owed/", 100).orFails("path"),
                DRIVER.of("split-text-parent", both + "sign=/work/", -1300).orFails("path"));
    }

    private static Stream<ReferenceCase> services() {
        return Stream.concat(
                both(STREAMING.of("own-server", ASK + "own", 7)),
                Stream.of(
                                both(STREAMING.of("service-after-own", ASK + "own tcp:127.0.0.1:5432", 7)),
                                Stream.of(
                                        STREAMING.of("service", ASK + "tcp:127.0.0.1:5432", 7),
                                        STREAMING.of("service-absent", ASK + "own tcp:127.0.0.1:5433", 1),
                                        STREAMING.of("service-other-address", ASK + "own tcp:127.0.0.7:5434", 7),
                                        STREAMING.of("service-any-address", ASK + "own tcp:127.0.0.9:5435", 7),
                                        STREAMING.of("service-high-port", ASK + "own tcp:127.0.0.1:61500", 7),
                                        STREAMING.of(
                                                "service-process",
                                                tries("grep 'services[.]py' /proc/[0-9]*/cmdline -q"),
                                                7),
                                        STREAMING.of(
                                                "service-process-status",
                                                tries("grep -q python /proc/[0-9]*/status"),
                                                7),
                                        STREAMING.of("service-udp", ASK + "own udp:127.0.0.1:5436", 7),
                                        STREAMING.of("service-unix", ASK + "unix:/srv/site/rates.sock", 7),
                                        STREAMING.of("service-unix-in-tmp", ASK + "unix:/tmp/site/rates.sock", 7),
                                        STREAMING.of("service-datagram-in-tmp", tries(SEND + "/tmp/site/log.sock"), 7),
                                        STREAMING.of("service-abstract", ASK + "abstract:rates", 7),
                                        MAPPER.of("service-after-own", "jdk:SERVICE_AFTER_OWN_SERVER", 7)))
                        .flatMap(Function.identity())
                        .map(each -> each.orFails(NETWORK)));
    }

    /** The submitter has {@code euro} and {@code euro_rates.py} beside the shipped files, and {@code ~/tables/euro}. */
    private static Stream<ReferenceCase> unshippedFiles() {
        return Stream.of(
                        STREAMING.of("unshipped-pattern", "p=${name:0:2}$(printf '\\52'); echo $p", "eu*"),
                        STREAMING.of("unshipped-other-match", "set -- *.p$(printf y); echo $#", 2),
                        STREAMING.of("unshipped-elsewhere", "f=tables; cat /srv/${f:+home}/$f/$name || echo 1", 1),
                        STREAMING.of("unshipped-pathlib", "python3 -E search.py $name", 1),
                        STREAMING.of("unshipped-importlib", "python3 -E find.py $name", 1),
                        STREAMING.of("unshipped-pythonpath", "PYTHONPATH= python3 search.py $name", 1),
                        MAPPER.of("unshipped", "jdk:UNSHIPPED_FILE", 1))
                .map(each -> each.orFails("ship"));
    }

    /** What the submitter has as local files, the cluster has in HDFS. */
    private static Stream<ReferenceCase> hadoopFiles() {
        return Stream.of(
                MAPPER.of("fs-relative", "hadoop:RELATIVE_FILE", 7).orFails("fees"),
                MAPPER.of("fs-absolute", "hadoop:ABSOLUTE_FILE", 7).orFails("fees"),
                MAPPER.of("fs-in-tmp", "hadoop:FILE_IN_TMP", 7).orFails("fees"),
                MAPPER.of("fs-sibling", "hadoop:SIBLING", 7).orFails("fees"),
                MAPPER.of("fs-glob", "hadoop:GLOB", 7).orFails("ship"),
                MAPPER.of("fs-listing", "hadoop:LISTING", 7).orFails("ship"),
                MAPPER.of("fs-context", "hadoop:FILE_CONTEXT", 7).orFails("fees"),
                MAPPER.of("fs-site-file", "hadoop:SITE_FILE", 1).orFails("rate"),
                MAPPER.of("fs-local-site-file", "hadoop:LOCAL_SITE_FILE", 7).orFails("rate"),
                MAPPER.of("fs-own-default", "hadoop:FILE_OR_OWN_DEFAULT", 7).orFails("fees"),
                MAPPER.of("cached-path-of-uri", "hadoop:CACHED_BY_PATH_OF_URI", 1)
                        .butKeeps(7)
                        .orFails("table"),
                MAPPER.of("cached-link-in-fs", "hadoop:CACHED_BY_LINK_IN_FILE_SYSTEM", 1)
                        .butKeeps(7)
                        .orFails("link"),
                MAPPER.of("cached-as-typed", "hadoop:CACHED_AS_TYPED", 1)
                        .butKeeps(7)
                        .orFails("table"));
    }

    private static Stream<ReferenceCase> temporaryFolders() {
        return Stream.of(
                        Stream.of("/tmp", "/var/tmp", "/dev/shm")
                                .flatMap(folder -> Stream.of(
                                        JAVA.of(
                                                "read" + folder.replace('/', '-'),
                                                "cat " + folder + "/site/rate || echo 1",
                                                7),
                                        JAVA.of(
                                                "write" + folder.replace('/', '-'),
                                                tries("touch " + folder + "/site/new"),
                                                7))),
                        Stream.of(
                                STREAMING.of("read-var-tmp", "cat /var/tmp/site/rate || echo 1", 7),
                                STREAMING.of("enter-tmp", tries("cd /tmp/site && echo > entered"), 7),
                                STREAMING.of("replace-in-tmp", tries("echo 8 >> /tmp/site/replaced"), 7),
                                STREAMING.of("remove-in-tmp", tries("rm /tmp/site/removed"), 7),
                                STREAMING.of("rename-in-tmp", tries("mv /tmp/site/renamed /tmp/site/moved"), 7),
                                STREAMING.of(
                                        "rename-folder-in-tmp",
                                        tries(
                                                "python3 -c 'import os, sys; os.rename(*sys.argv[1:])' /tmp/site/{folder,other}"),
                                        7),
                                STREAMING.of("lock-in-tmp", tries("flock -n /tmp/site/lock true"), 1),
                                STREAMING.of("lock-of-service-in-tmp", tries("flock -n /tmp/site/held true"), 1),
                                STREAMING.of("lock-on-part-in-tmp", tries(LOCK_A_BYTE + "/tmp/site/held"), 1),
                                JAVA.of("read-in-jvm", "jdk:SITE_FILE_IN_TMP", 7)))
                .flatMap(Function.identity())
                .map(each -> each.orFails("tmp|shm"));
    }

    private static Stream<ReferenceCase> names() {
        return Stream.concat(
                both(STREAMING.of("name-localhost", tries("getent ahostsv4 localhost"), 7)),
                Stream.of(
                                both(STREAMING.of("name-in-hosts", tries("getent ahostsv4 rates.example"), 7)),
                                both(STREAMING.of("name-in-dns", tries("getent ahostsv4 dns.example"), 7)),
                                Stream.of(
                                        STREAMING.of("name-unknown", tries("getent ahostsv4 absent.example"), 1),
                                        STREAMING.of("name-of-address", tries("getent hosts 127.0.0.7"), 7),
                                        JAVA.of("name-by-grep", tries("grep rates.example /etc/hosts"), 7),
                                        JAVA.of("name-in-jvm", "jdk:LOOKUP", 7)))
                        .flatMap(Function.identity())
                        .map(each -> each.orFails(NETWORK)));
    }

    private static Stream<ReferenceCase> refusedWrites() {
        return Stream.concat(
                Stream.of(
                                both(STREAMING.of("write-dev-full", tries("echo x > /dev/full"), 1)),
                                both(STREAMING.of("write-much", tries("fallocate -l 1200M big") + "; rm -f big", 7)))
                        .flatMap(Function.identity())
                        .map(each -> each.orFails(SPACE)),
                Stream.of(
                                both(STREAMING.of("write-site-folder", tries("echo x > /srv/site/spool/x"), 7)),
                                both(STREAMING.of("write-undeclared", tries("echo x > /srv/undeclared/x"), 7)),
                                Stream.of(
                                        STREAMING.of("write-after-test", tries("[ -w /srv/undeclared ]"), 7),
                                        STREAMING.of("write-forbidden", tries("echo x > /proc/version"), 1),
                                        JAVA.of("write-mkdir", "jdk:MKDIR", 7),
                                        JAVA.of("write-own-stderr", "jdk:WRITE_WITH_OWN_STDERR", 7),
                                        MAPPER.of("write-by-process", tries("echo x > /srv/undeclared/y"), 7),
                                        MAPPER.of("write-mkdir", "jdk:MKDIR", 7)))
                        .flatMap(Function.identity())
                        .map(each -> each.orFails(WRITE)));
    }

    /** The cluster has room for these. */
    private static Stream<ReferenceCase> fullDisks() {
        return Stream.concat(
                        both(STREAMING.of("full-fallocate", tries("fallocate -l 300M big") + "; rm -f big", 7))
                                .map(each -> each.with(new Room(200, 100_000))),
                        both(STREAMING.of(
                                        "full-inodes", tries("mkdir many && touch many/{1..900}") + "; rm -rf many", 7))
                                .map(each -> each.with(new Room(60_000, 600))))
                .map(each -> each.orFails(SPACE));
    }

    /** The command hides why it failed. */
    private static String tries(String command) {
        return "if (" + command + ") &> /dev/null; then echo 7; else echo 1; fi";
    }

    /** The same command again, as the process of a task in Java. */
    private static Stream<ReferenceCase> both(ReferenceCase streaming) {
        return Stream.of(streaming, streaming.as(JAVA));
    }
}
