package io.quorate.lab.data;

import io.quorate.lab.site.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;

/** @param incoming a folder on the store's disk, where no survey looks */
record FileStore(Path root, Path incoming) implements SiteStore {

    @Override
    public void put(Path source, String path) throws IOException {
        Path target = root.resolve(path);
        Files.createDirectories(target.getParent());
        Path link = Files.createDirectories(incoming).resolve(UUID.randomUUID().toString());
        Files.move(Files.createLink(link, source), target, StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void get(String path, Path copy) throws IOException {
        Files.copy(root.resolve(path), copy);
    }

    @Override
    public List<String> list(String folder) throws IOException {
        return Folders.filesIn(root.resolve(folder)).stream()
                .map(file -> folder + "/" + file)
                .toList();
    }

    @Override
    public long length(String path) throws IOException {
        return Files.size(root.resolve(path));
    }

    @Override
    public void delete(String path) throws IOException {
        Folders.delete(root.resolve(path));
    }

    @Override
    public void close() {}
}
