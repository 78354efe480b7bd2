package io.quorate.store;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.fs.BatchListingOperations;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.PartialListing;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.ipc.RemoteException;

/** Lists many folders in one call, which a NameNode can from Hadoop 3.3 on. */
record BatchedListing(FileSystem fileSystem) {
    /** By folder, with their blocks. Any may be left out: see {@link Volume#listTogether}. */
    ListMultimap<Path, FileStatus> filesIn(List<Path> folders) throws IOException {
        ListMultimap<Path, FileStatus> found = ArrayListMultimap.create();
        if (folders.size() < 2 || !(fileSystem instanceof BatchListingOperations hdfs)) {
            return found;
        }
        try {
            RemoteIterator<PartialListing<LocatedFileStatus>> pages = hdfs.batchedListLocatedStatusIterator(folders);
            while (pages.hasNext()) {
                add(pages.next(), found);
            }
        } catch (RemoteException | FileNotFoundException | UnsupportedOperationException refused) {
            // An older NameNode, a router, or one with a lower dfs.batched.ls.limit. That costs one call in a hundred.
        }
        return found;
    }

    private static void add(PartialListing<LocatedFileStatus> page, ListMultimap<Path, FileStatus> found) {
        try {
            page.get().stream().filter(FileStatus::isFile).forEach(file -> found.put(page.getListedPath(), file));
        } catch (IOException missingOrForbidden) {
            // The folder's own listing will say which.
        }
    }
}
