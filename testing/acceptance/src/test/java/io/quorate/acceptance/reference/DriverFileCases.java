package io.quorate.acceptance.reference;

import static io.quorate.acceptance.reference.ReferenceCase.Form.DRIVER;

import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Drivers that copy, move, rename and delete files and folders. */
final class DriverFileCases {
    /** What {@code FileCalls} prints on HDFS. Each line begins with its call. */
    private static final String ON_HDFS = """
            rename:a:new true -a=a +new=a
            rename:a:b false
            rename:a:a true
            rename:a:. true
            rename:a:e true -a=a +e/a=a
            rename:a:d false
            rename:a:no/new false
            rename:a:b/new throws
            rename:no:new false
            rename:d:new true -d/ -d/a=d/a +new/ +new/a=d/a
            rename:d:e true -d/ -d/a=d/a +e/d/ +e/d/a=d/a
            rename:e:d true -e/ +d/e/
            rename:d:a false
            rename:d:d false
            rename:d:d/new false
            NONE:a:b throws
            NONE:d:e throws
            NONE:a:no/new throws
            OVERWRITE:a:a throws
            OVERWRITE:a:b true -a=a -b=b +b=a
            OVERWRITE:a:e throws
            OVERWRITE:d:e true -d/ -d/a=d/a +e/a=d/a
            OVERWRITE:e:d throws
            copy:a:b true -b=b +b=a
            copy:d:e true +e/d/ +e/d/a=d/a
            copy:d:d throws
            move:a:d true -a=a -d/a=d/a +d/a=a
            move:d:new true -d/ -d/a=d/a +new/ +new/a=d/a
            delete:a true -a=a
            delete:e true -e/
            delete:d throws
            delete:no false
            delete-all:d true -d/ -d/a=d/a""";

    private DriverFileCases() {}

    static Stream<ReferenceCase> all() {
        String calls = ON_HDFS.lines().map(line -> line.split(" ", 2)[0]).collect(Collectors.joining(" "));
        return Stream.of(
                DRIVER.of("files-calls", "FileCalls " + calls, ON_HDFS),
                DRIVER.of("files-upload", "Uploading", "700\n700"));
    }
}
