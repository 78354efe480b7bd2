package io.quorate.client;

import io.quorate.protocol.wire.Specification;
import java.util.List;
import java.util.Optional;

/**
 * What one call of {@link Client#prepare} has done.
 *
 * @param layout of the job that can reuse the maps. Empty if none could be fixed yet, so that the files were only hashed
 */
public record PreparedInput(
        Optional<Specification> layout, Hashing hashing, InvalidFiles invalidFiles, List<String> warnings) {}
