package io.quorate.hadoop.streaming;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Python's importer lists the command's folder, and then searches that list in memory. So a trace can neither tell this
 * from a script's own listing, nor see which module was missing. A module that Python runs as it starts shows it both.
 * It only looks for files, so a script notices nothing.
 */
final class PythonHook {
    /** It must also be valid Python 2, which has no audit hooks. */
    private static final String MODULE = """
            def watch():
                import os, sys
                hook = os.path.dirname(os.path.abspath(__file__))
                folder = os.path.join(os.path.dirname(hook), '%s', '')
                access, frame_at, helpers = os.access, sys._getframe, ('os', 'glob', 'pathlib', 'pkgutil')

                def is_asked_by_job(through):
                    frame = frame_at(2)
                    while frame and str(frame.f_globals.get('__name__')).split('.')[0] in through:
                        frame = frame.f_back
                    return frame and (frame.f_globals.get('__name__') == '__main__'
                                      and not frame.f_code.co_filename.startswith('/')
                                      or frame.f_code.co_filename.startswith((folder, './')))

                # The importer lists a folder right after asking about it. A look elsewhere breaks that sequence.
                def audit(event, arguments):
                    if event in ('os.listdir', 'os.scandir') and is_asked_by_job(helpers):
                        access(hook, 0)

                # As the last finder, this is asked only for a module that is missing.
                class Finder:
                    @staticmethod
                    def find_spec(name, path=None, target=None):
                        if path is None and name.isidentifier() and is_asked_by_job(
                                ('importlib', '_frozen_importlib', 'pkgutil', 'runpy')):
                            access(folder + name + '.py', 0)
                            access(folder + name, 0)

                sys.path[:] = [place for place in sys.path if place != hook]
                if hasattr(sys, 'addaudithook'):
                    sys.addaudithook(audit)
                    sys.meta_path.append(Finder)
                own = sys.modules.pop(__name__)
                try:
                    __import__(__name__)
                except ImportError:
                    sys.modules[__name__] = own

            watch()
            """;

    private PythonHook() {}

    /** Whether this part of a job may look at {@code PYTHONPATH}, and so notice the hook. An archive may hold any script. */
    static boolean mayBeNoticedBy(String text) {
        return text.contains("PYTHONPATH") || text.indexOf(0) >= 0;
    }

    /** Makes a folder beside the command's, and returns it for {@code PYTHONPATH}. */
    static Path writeBeside(Path folder) throws IOException {
        Path own = Files.createDirectory(folder.resolveSibling(WorkingFolder.PREFIX + "python"));
        Files.writeString(own.resolve("sitecustomize.py"), MODULE.formatted(folder.getFileName()));
        return own;
    }
}
